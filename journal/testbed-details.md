# The testbed's inputs, scores and outputs in detail

[The manual](../docs/testbed.md) has what a user needs. These are the exact rules of 0.4.0.
The generator propagates the orbits with SGP4. A domain has adjacent planes, or arcs of five long ones. Tenants follow Zipf's law, and most files start near one region.

## links.csv

A row is one bidirectional link during one interval. Each end is a *terminal*, which is in one link at a time. By
convention, a satellite's terminals 0 to 3 are crosslinks and 4 is its downlink.

| Column | Default | Meaning |
| --- | --- | --- |
| `start_s`, `end_s` | required | A packet still in flight at `end_s` is lost |
| `node_a`, `terminal_a`, `node_b`, `terminal_b` | required | The two ends. `node_a` is a satellite |
| `rate_mbps` | required | From a to b. The queue holds 50 ms of the rate, at least 128 KiB, and drops the excess |
| `reverse_rate_mbps` | `rate_mbps` | From b to a. 0 makes the station of a downlink [receive-only](../docs/contacts.md#receive-only-stations), at any scale |
| `delay_ms` | required | One way |
| `loss` | required | Mean fraction of packets lost in each direction. A lost packet uses link time |
| `burst_ms` | 0 | Mean length of a fade, in which every packet is lost (Gilbert-Elliott). 0 is independent loss |
| `corrupt` | 0 | Fraction of packets that arrive with flipped bits |
| `planned_start_s`, `planned_end_s`, `planned_rate_mbps` | The actual values | What the nodes' plans say, to model late acquisition, a sudden failure or a hidden bottleneck. An end of `none` leaves the link unplanned |

Consecutive rows of the same terminals are one link whose conditions change. A node is told only its own plan, and measures the rest.

## backhauls.csv and stores.csv

Both are optional. A station has a *path* to each ground node of its region, and a node without a region is in all of them.
A row of `backhauls.csv` has `node_a` and `node_b`, each a node or a region. Its `rate_mbps`, `delay_ms`, `queue_ms` and `loss` replace those of earlier rows for their paths,
optionally from `start_s` to `end_s`. They apply behind the station's shared rate, and the nodes are not told. A row that names a station, or two ground nodes, also adds its paths.

A row of `stores.csv` has `store`, and optionally `rate_mbps`, which all ground nodes share, and `sync_ms`. The default is one unlimited `store-0`.

## transfers.csv

A row is one file, with `start_s`, `node`, `tenant`, `size_bytes` and optionally `priority` and `deadline_s`, which counts from its acceptance. With a start of 0 or less, it is on board before the run.
`duplicate_of` names an earlier row, from 0, whose file ID and contents are submitted again. Clients retry until the run ends.

## faults.csv and positions.csv

Both are optional. `positions.csv` has `time_s`, `node`, `latitude_deg` and `longitude_deg`, for the report's map.
`faults.csv` has `at_s`, `node`, `action` and `duration_s`. Faults may overlap, and may name ground nodes.

| Action | Effect |
| --- | --- |
| `kill` | SIGKILL, then a restart on the same disk |
| `pause` | SIGSTOP, then SIGCONT |
| `isolate` | All of the node's packets are dropped |
| `wipe` | SIGKILL, then a restart on an empty disk. Not for satellites. The delivery store survives |
| `slow` | Limits the writes of a node or a store to the column `rate_mbps`, adds `sync_ms` to each sync, or makes a node read its socket at `receive_rate_mbps`. `emulate` cannot slow S3 requests |
| `power_loss` | As `kill`, and unsynced writes are lost or torn. `simulate` only |
| `disk_full` | Every write fails with ENOSPC. `simulate` only |
| `clock_skew` | The wall clock is 30 s ahead. `simulate` only |

The tables may be spreadsheet exports: the reader accepts UTF-16, other separators, decimal commas, comments and columns in any order. It refuses an
ambiguous number such as `1,500`, unless another number shows the decimal mark. A line that starts with `#` is a comment, and a column
such as `Loss (%)` holds percentages.

## Scaling

`--scale F` multiplies rates, file sizes, `spool_bytes`, `relay_buffer_bytes`, `express_file_bytes` and `striped_file_bytes`
by F, so that a whole fleet fits a small machine. Times, loss and packet sizes stay. Scaling stops at 0.25 for
`reverse_rate_mbps` and 4 MiB for `relay_buffer_bytes`.

## Emulation

`emulate` is a *launcher*: it starts one process per node with real UDP sockets, keys and disks, acts as the clients and tenants, and applies the faults.
`nodes/NAME` in the output directory holds each node's configuration, log and socket. With `--keep-running` you can
[send your own files](../README.md#send-your-own-file), and operate the fleet. In an S3 store, records and incomplete uploads remain after the run.

A run deletes only data that it generated. Your delivered files stay in the store, and each unacknowledged one is copied to a directory
`undelivered-*` in the output directory. A later run refuses an output directory in which it would replace your files, a changed file, or the state of a killed launcher.

`--node-executable` runs the nodes of another release under the same launcher and scores.

The launcher needs 12 file descriptors per node, plus 256. Gigabit links need [larger socket buffers](../docs/deploy.md#build-and-install).
Nodes poll every millisecond, or with `--scale` every 2 to 10 ms on links of up to 2 Gbit/s. A run is *CPU-starved* if over 10% of any host's timers ran more than one poll interval late. Its goodput, latency and
fairness then measure the machine, so lower `--scale`.

A directory store puts all ground nodes on host 0. An S3 store spreads them, and then needs `--catalog` with a PostgreSQL URI. `benchmarks/fleet/place_nodes.py` computes a balanced `--placement`.
`measure_network.py` beside it writes a scenario with the hosts' real rates, for `merge --measured-scenario`.
If you `--resume` a crashed host, list its outage as `isolate` faults, or the scores count its links as up.

## Simulation

`simulate` runs the product's node, spool and store code in one process, with the link model of `emulate` and disks in memory.
The same build, scenario and seed give the same deliveries and scores on any thread count. For large fleets, `--no-payload`
skips file bytes, hashes and ciphers, and so does not verify contents.

With `--scale`, nodes still poll every millisecond and summaries shrink too, so rounds keep their timing. `--poll-interval-ms 10` halves the CPU time, and lowers the shares.
A round takes a modeled time. Otherwise CPUs and disk reads are infinitely fast, and there are no sockets, HTTP API, S3 or public-key arithmetic. A release time omits the file's last storage job.

## Scores

A link's *capacity* is rate x (1 - loss) x (1 - corrupt), and zero while either end is down. Headers count against the
system, and a station passes at most its backhaul rate. A *flow* is one tenant's data on one satellite. Its *demand* in a
second is its accepted but undecoded data at the start of that second. The *bound* is the maximum flow from the demands through the stations' backhauls.

A tenant's *share* is its total in the exact [bargaining solution](../docs/tenants.md), which the scorer computes from the true capacities. It has only the
minimum-cut routine in common with the nodes' solver. What one flow cannot carry of a tenant's minimum rate goes to its other flows.
Above 1,000 satellites and stations, the scorer uses each second's mean capacities.

A tenant is *backlogged* in a second if its demand on satellites that have a path exceeds its share. A 60 s window in which
it has any share is *scored* in three cases:

1. It is backlogged for 30 s, counting only intervals of 3 s or more.
2. Its total demand always exceeds its share, and it is backlogged for 3 s, or for 30 s if the last second is one of them.
3. It always has data with a path, and decodes nothing.

| Score | Definition |
| --- | --- |
| `efficiency` | Decoded bytes divided by the bound, over `duration_s`. Without a backlog it mostly reflects delay |
| `min_share_ratio` | The lowest ratio of decoded bytes to share, over all tenants and scored windows. Below 0.8 it violates promise 4, except with a baseline `--routing` or `--coding` |
| `ideal_efficiency`, `ideal_min_share_ratio` | The scores of an *ideal protocol*, which knows every share and pays only for headers and delay. They affect no verdict |
| `released_mbps`, `last_receipt_s` | The rate of whole released files over `duration_s`, and when the last source had its receipt |
| Latency | From submission to release, and as `small_receipt_p99_s` and the like to the receipt. Before scaling, a small file has up to 10 MB and a medium one up to 1 GB. An unreleased file counts as infinitely late |
| `small_least_p99_s` and the like | The latencies if each tenant sent at its share without delay, by priority and then shortest first |
| `refused_bytes`, `missed_deadline_count` | The size of the files that were refused at least once, and the files that were not released by their deadline |
| `non_innovative_fraction` | The data packets at ground nodes that added no information |

The other promises are checked from outside: from what clients sent and were told, what appeared in the store, and what the spools hold at the end.
A refusal violates promise 5 if there was space and no file of higher priority waited, and so does an acceptance beyond the [limits](../docs/durability.md#admission).

## Run record

Sizes and rates are scaled. An empty cell or `null` means that there was no sample. Each CSV header states its units.

| File | Holds |
| --- | --- |
| `summary.json` | The verdict, scores, latencies, resource use, and the nodes' `counters` summed by role |
| `time_table.md` | Where the time went: the limit, the phases, the hosts' CPU time by role, and the last files. `merge` and `report --time-table` print it |
| `deliveries.csv` | When each `row` of `transfers.csv` was accepted, decoded, released and acknowledged, and how often it was refused. `is_rejected` is 1 if no retry can succeed |
| `progress.csv`, `goodput.csv`, `shares.csv` | The decoded bytes of each second, by flow, for the fleet and by tenant |
| `link_traffic.csv`, `backhaul.csv` | Samples of each link's traffic. `link_bytes` is rate x uptime, and `capacity_bytes` is net of loss |
| `resources.csv`, `hosts.csv`, `staging.csv`, `heap.csv` | Samples of each node's resources, each host's cores and disks (`--sample-program` names further programs), the store's incomplete files, and the simulator's memory |
| `crashes.csv`, `violations.csv` | Each exit that no fault caused, and every violation |
| `user_files.csv`, `user_progress.csv` | Your own files. `start_s` is the first acceptance or decode, and a repeated `send` keeps the first receipt's `finished_s` |
