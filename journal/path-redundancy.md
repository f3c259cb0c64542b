# Redundancy across paths

## Problem

Mixtures on a link do not cover a fade, and a dead relay costs a timeout. With a relay killed under every tenth small file, the
p99 rose from 0.39 s to 1.45 s.

The scenarios come from `benchmarks/mesh/write_urgent_scenarios.py` on `nominal` of generator seed 7: 600 satellites at scale 1, without
payload. All runs on this page used the price-based control plane unless they say otherwise.

## Small files

519 files in 80 s, before the express margin of `cut-through.md` was raised. Cells are p50 / p99 in seconds.

| Variant | Added symbols | 10 ms polls | With kills | 1 ms polls, no kills |
| --- | --- | --- | --- | --- |
| `--coding none` | 0 | 0.227 / 0.650 | 0.246 / 1.51 | 0.111 / 0.306 |
| One path | 0 | 0.162 / 0.385 | 0.182 / 1.45 | 0.083 / 0.257 |
| A copy through another first hop, then ordinary routing | 100% | | 0.149 / 1.23 | |
| A copy on a disjoint, labelled path | 100% | 0.143 / 0.275 | 0.147 / 0.386 | 0.069 / 0.156 |
| Any two of three labelled paths (chosen) | 56% | 0.150 / 0.278 | 0.155 / 0.310 | 0.073 / 0.140 |

Another first hop is not enough, presumably because both copies converge on the nearest gateway. That is why there is a path vector. I expected
three paths to be slower than two, because a file waits for its second-fastest path. The median is, by 4 ms, but each downlink
carries only half of the file, which gains more for the large files in the tail.

The mixtures are made in the egress, from the batch that is leaving. Queuing them in the sender would have needed a second read from the
spool, and would have doubled the demand of a flood of small files. The price is a dense encoding on the event loop, which the budget bounds.

## The budget

Efficiency is that of `saturated` at scale 0.02 for 40 s, where redundancy did not improve the latency of small files (p99 1.9 to 2.2 s in every row).

| Variant | Efficiency | Non-innovative | p99 of `nominal`'s small files alone, at normal priority |
| --- | --- | --- | --- |
| No redundancy | 0.9493 | 0.01% | 0.257 |
| Two paths, 2% of a link | 0.9421 | 0.75% | |
| Three paths, 2% | 0.9427 | 0.63% | 0.140 |
| Three paths, 1% | 0.9455 | 0.40% | 0.140 |
| The same, only for files younger than 0.3 s, with the higher express margin (chosen) | 0.9445 | 0.36% | 0.137 |
| The same with 0.5% | 0.9466 | 0.19% | 0.174 |

The age limit cut the symbols that sources add from 29,000 to 11,000. Without it, the files that are onboard at the start spend
every link's burst allowance at once: the first 3 s of `small` had an efficiency of 0.87 instead of 0.93 with two paths.

At first each link measured the budget against its own rate, as in all other figures on this page. `simulate-fleets --seed 59` has slow downlinks
behind fast crosslinks. Sources protected 44% of their symbols, the downlinks dropped the redundancy, and the labelled rows ignored the allocation:
efficiency 0.742 and share ratio 0.71. Measured against the route's slowest link, they are 0.913 and 0.92, and 0.932 and 0.93 without redundancy.

I did not build a budget that grows with a link's idle time. A downlink whose backhaul or store is the bottleneck also looks idle.

## Large urgent files

440 urgent files of 50 to 150 MB at scale 0.02. A relay is killed 0.4 s after every fifth one starts.

| Variant | Non-innovative without kills | p50 / p99 s | With kills: p50 / p95 / p99 s | Files over 3 s |
| --- | --- | --- | --- | --- |
| Nothing | 0.04% | 0.89 / 2.26 | 1.03 / 6.19 / 8.09 | 45 |
| Three paths for the whole file | 23% | 0.74 / 2.58 | 0.81 / 3.26 / 7.98 | 28 |
| Three paths for the last 10 MB | 7.1% (1) | 0.84 / 2.56 | 0.96 / 5.69 / 7.61 | 43 |
| One early repair | 0.4% | 0.91 / 1.79 | 1.05 / 2.03 / 7.12 | 9 |
| Both of the last two | 7.8% (1) | 0.84 / 1.66 | 0.96 / 1.78 / 3.55 | 5 |
| Repeated early repairs within a budget (chosen, because it needs less state) | 0.3% | 0.93 / 1.84 | 1.02 / 1.90 / 6.51 | 9 |

(1) Commit 7ffd488 has this variant.

Redundancy for a whole file exceeds the budgets, which dropped half of it. Redundancy for the tail protects the wrong symbols: a relay
dies with whatever it holds. Repairing the reported deficit early costs a twentieth as much and gains more.

The target of 0.3 s is missed for such files. I did not find out why nine of them still wait for the ordinary timeout.

## The whole of `nominal` at scale 1

`--duration 20 --drain 1 --no-payload`. There are 127 small files, so the p99 is the second slowest, and it is noisy.

| Variant | Small files: p50 / p99 s | Efficiency | Non-innovative |
| --- | --- | --- | --- |
| Commit 1402ec3 with `--poll-interval-ms 1` | 0.095 / 0.229 | 0.9496 | 0.02% |
| `--coding none` | 0.112 / 0.226 | 0.9500 | 0.01% |
| The default | 0.084 / 0.168 | 0.9474 | 0.19% |
| The default, on a draft of direct allocation | 0.089 / 0.253 | 0.9393 | 0.19% |
| `--path-count 1`, on that draft | 0.103 / 0.233 | 0.9404 | 0.03% |
| `--coding none`, on that draft | 0.126 / 0.339 | 0.9403 | 0.03% |

The target of half the p99 of `--coding none` is missed. Half of 0.226 s is less than the 0.117 s that propagation, the backhaul and the link time of one
downlink take at the 99th percentile.

## Large urgent files, under direct allocation

A trace explained the files that waited for the ordinary timeout. A dead relay took a third to a half of a file, from several segments. The repairs of the first
segments used up the budget of a tenth, and the others then waited for a timeout that those repairs had lengthened.

Repairs that start within the budget may now continue for 1 s. The fixed 0.3 s after the deadline became one round trip of the query without progress,
because the deadline is often 0.3 s later than the file's real end. The two changes were measured only together, on 300 files of seed 1.

| `large_files` at scale 0.02 | Non-innovative without kills | p99 s | With kills: p95 / p99 s |
| --- | --- | --- | --- |
| Before | 0.00% | 1.17 | 1.88 / 6.88 |
| One round trip (chosen) | 1.4% | 1.21 | 1.63 / 1.90 |
| Half a round trip | | | 1.54 / 1.94 |
| The chosen rule on seed 11 | 1.3% | 1.12 | 1.54 / 1.73 |

One file of seed 11 still took 6.9 s. Under backlog, on 40 s of `urgent`, non-innovative packets went from 0.31% to 0.34%.

The target of 0.3 s is still missed. The source needs a round trip without progress, another for the report, and then the time to send a third of the
file again, which is about 0.5 s here. Queries that enter the dead relay add up to 0.6 s. Only redundancy for the whole file avoids these.

## Which batches are protected

Direct allocation sends one small file as express data, on spare routes and on grants at the same time. Protecting only the express batches raised
the p99 of `small_files_killed` from 0.15 s to 0.77 s. Protecting all of them cost 9% on `simulate-fleets --seed 111`, whose backhaul is a quarter of its
downlinks. A route's rate now includes the station's limit, which took that fleet's efficiency from 0.867 to 0.935, and its share ratio from 0.84 to 0.93.

## Charging redundancy to its tenant

Counting redundant bytes as the tenant's express bytes keeps them from costing other tenants anything. It was built and removed, because it broke promise 4
on `simulate-fleets` seeds 62 and 95, with 0.779 and 0.796, and both pass without it. A fifth of a share may be express data, and up to half
of that is then redundancy which the tenant did not ask for. Shared by all, the same bytes cost each tenant 0.2% on `nominal`.

## Behavior in detail

- A fade or a dead relay takes a link's mixtures together with its data. A source therefore spreads a small file over up to
  `path_count` paths that share no relay, so that any one can fail. Two paths add 100% to its symbols, three 52%, and four 36%.
  A file gets no redundancy once it has waited for 0.3 s, or for 1 s if it is urgent.
- Redundancy may use 1% of a route's rate, and a further 8% for urgent files. Any relay may drop it. Large files rely on repair
  from their source instead.
