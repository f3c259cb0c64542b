# Telemetry, commands and uploads

## The problem

From the ground, an order in flight looked the same as one that did not exist, and no transfer could be changed. The targets
were telemetry below 0.1% of the downlinks and at most 5 s old with 600 satellites, commands within 2 s, and queries within 0.2 s.

## Keeping telemetry within its budget

A satellite does not know how many others share its downlink, and that number changes with every route.

| Option | Verdict |
| --- | --- |
| A fixed interval | Not built. 600 reports of 300 B every 2 s are 0.72 Mbit/s: 0.002% of 40 downlinks at 1 Gbit/s, but 1.8% at 1 Mbit/s |
| The ground tells each satellite its interval | Not built. It needs the narrow uplinks, and is wrong after each route change until the next instruction |
| Differences from an acknowledged report | Not built. Smaller, but each ground node would have to acknowledge, and no relay could drop one |
| Complete snapshots, paced on every link, where a newer one replaces a waiting one | Chosen. The bound holds on each link by construction, without feedback |

Summaries and transfer lists are separate flows of a fair queue, so a long list does not delay other satellites' summaries. A list
cannot hold 200,000 files, so `status FILE` floods a search instead, which costs one short message on each link.

## Measurements

`simulate` does not run telemetry. For one run, a temporary patch gave its hosts the real reporter, runner, table and queue:
600 satellites, 40 stations, 3 ground nodes, the saturated workload at scale 0.2, 142 link changes in 18 s, and still the
price-based allocation. One satellite that lost its path is excluded.

| | Median | p99 | Maximum |
| --- | --- | --- | --- |
| Age of a summary (25,158 samples) | 1.07 s | 2.10 s | 3.61 s |
| Command, from submission to verified result (175) | 0.14 s | 0.30 s | 0.62 s |

`fleet_benchmarks --benchmark_filter=operate_fleet` uses a churning mesh without loss or data, in which every satellite reports
three tenants and four transfers. It sends 300 commands.

| Satellites | Link rate | Highest age | Slowest command | CPU time of `fleet status` | Of `fleet transfers` |
| --- | --- | --- | --- | --- | --- |
| 600 | 1,000 Mbit/s | 4.0 s | 1.15 s | 11 ms | 21 ms |
| 600 | 20 Mbit/s | 17.8 s | 1.15 s | 7 ms | 12 ms |
| 6,000 | 1,000 Mbit/s | 4.1 s | 1.27 s | 157 ms | 48 ms |

With real processes, five links of 10 ms and 5% loss, 20 runs of `fleet priority` took a median of 0.28 s and at most 0.41 s.
An emulation of 51 nodes on a machine that was overloaded several times over took 5 to 12 s for each, so a command's latency
does depend on the nodes' CPU time. What telemetry costs in efficiency was not measured by a comparison of two runs.

At 20 Mbit/s the budget decides, and the age misses 5 s. Commands do not slow down, because an unanswered one floods a request
for a route instead of waiting for the next report.

## Running a command once

A counter for each operator would be the smallest record, but commands through two ground nodes arrive in any order. An expiry
time on the satellite would depend on its clock. The satellite therefore keeps the IDs of 1,024 commands and refuses older ones.
That record dies with the disk, so each command also names the journal's random ID. The cost is that the ground must have heard from
a satellite once, which is why it stores its table. A disk that is restored from a backup remains a gap, which the manual states.

Results are signed too. Otherwise a relay could answer a key rotation with its own public key, and obtain a certificate.

Settings and keys are tried in memory only. The alternative, a trial file with a boot counter, needs a correct write on the way
back. Here every crash is a rollback. The ground's ordinary repetition of the command is the confirmation, if it carries the random
instance number of the restarted node, so the protocol needed no further message.

## What failed

- The first upload window grew until a router dropped chunks, and recovered only by timeout. 3 MB over 2 Mbit/s, which need 12 s,
  were not done after 15 s. The window now shrinks at 100 ms of queueing, and a later chunk reveals a lost one.
- Routers dropped a chunk behind 4 KiB. At 10 kbit/s that admitted only one chunk at a time, and 200 kB, which need 160 s, took over 240 s.
- An upload restarted from zero after a power loss, because only its data was synced and not its directory entry: 6.1 MB were sent
  for a file of 4 MB. The test with real processes had passed, since killing a process loses no unsynced data.

## Plans as differences

Each chunk of a plan bears the plan's ID, so one changed row resent everything. Content-defined chunks with a manifest would still
resend 16 KiB and the manifest for each row, and change the stored format. An amendment instead lists its ancestors and appends
chunks of removed and added links. Nodes fetch it with the existing protocol. One changed row costs 1.01 kB instead of 186 kB. The
first test still saw 83 to 167 kB after a power loss, because a neighbor's chunks were never synced. They now are, once for each plan.

## Adding ports

Dormant spare ports would have touched only the daemon, but they limit the additions between restarts and appear in every report.
Each part with per-port state has an `add_port()` instead. Satellites have none, because their terminals are hardware.

## Behavior in detail

These rules hold in 0.4.0. The manual has only their summary.

**Reports after a restart.** A ground node that has lost its state directory
reads the summaries of its last reports from the catalog. If its clock is behind its stored reports, they are `STALE`, and their ages are lower bounds.

- Every node reports to every ground node, every two seconds if its links allow. A ground node that lacks a link to a station hears it through another
  ground node with which it shares a station. These commands need no key.
- No data leaves without the token, which is random unless `--token-file` supplies at least 32 characters. The server has no TLS,
  so a team needs an SSH tunnel, or a proxy that passes on the `Host` header for `--host-name`.
- The page shows the fleet in a browser, starting with what needs attention. Its delivered bytes and latencies are those of
  `crossflow usage`. The file search matches any part of an ID, name or product, in any letter case.
- `crossflow fleet upload cloud-mask.onnx sat-1 sat-2` copies a file into each satellite's
  `upload_directory`. The file appears only when it is complete, verified and durable, and
  `fleet list-uploads` and `fleet remove-upload` manage it. An upload resumes after a restart or a lost path, and yields to other messages on a busy uplink. Each satellite
  passes the chunks on to those behind it, so `--all` crosses each uplink about once.
- The executable that was installed before launch then runs the new one as its child. It keeps the version once that has run for `--soak` seconds, opened its spool and heard from the ground.
  After an exit, a power loss or `--rollback-after` seconds, the previous version returns without the ground, and the result has the failed one's last output. `fleet status` shows the upload's name in the version.
- A node writes one event per line to standard error, as logfmt or, with `[log] format = "json"`, as JSON.
  Each event name may write a burst of 20 lines and then one a second, and the field `suppressed` counts the omitted ones. So track
  files with `/v1/events`, not with the log.
