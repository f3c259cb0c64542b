# Figures of earlier commits

[The manual](../docs/performance.md) has each current figure once. These tables left it, because later commits changed what they measure.
Simulated figures without a commit are from 6e82011, before 0.3.0, and `SEEDS="48 49 50" scripts/benchmark.sh simulated links` repeats them there. Nothing was tuned on those seeds.
The scenarios have 600 satellites, 40 stations and 30 tenants unless stated. A bold figure misses its target, and a dash is a percentile whose file was not released by the end of the run.

## The mesh under load

Simulated at scale 0.02, without payload. Efficiency and latency are medians of the three seeds. The targets are an efficiency of 0.94,
and a share ratio of 0.90 in the median and 0.85 on every seed. The ideal protocol's ratios are 0.94 to 0.96 on these scenarios.

| Scenario | Efficiency | Worst share ratio of each seed | Small file p99, s | Medium file median, s |
| --- | --- | --- | --- | --- |
| `nominal` | 0.948 | 0.920, 0.912, 0.912 | 0.26 | 1.6 |
| `saturated` | 0.948 | 0.906, 0.903, 0.901 | 7.5 | **9.8** (target 5) |
| `huge_files` | 0.948 | 0.929, 0.933, 0.937 | 0.25 | 1.1 |
| `policies` | 0.947 | 0.901, 0.921, 0.895 | 7.2 | **16** (target 10) |
| `small_flood` | 0.947 | 0.899, **0.899**, 0.911 | - | 2.9 |
| `degraded` (median target 0.85) | 0.948 | 0.899, **0.846**, 0.888 | 2.8 | 7.3 |
| `narrow_mesh` | **0.928** | **0.712**, **0.829**, **0.849** | 40 | 20 |
| `long_fades` (median target 0.85) | **0.939** | 0.857, 0.875, 0.858 | 8.3 | 13 |
| `cut_off_region` | 0.946 | 0.850, **0.873**, 0.904 | 49 | 15 |
| `steady` | no backlog | no backlog | 0.98 | 0.77; p99 **2.5** (target 1.8) |

[Control plane](../docs/control-plane.md) explains the misses. At most 0.4% of the packets that reach the ground are non-innovative.
On `saturated`, the busiest satellite spends 5% of a core on control messages, and data makes 6.0 hops, also with crosslinks of 10 Gbit/s.
On `urgent`, 2% of the files up to 1 GB are urgent. Their p99 is **18, 26** and 9.0 s, against a target of 9.

## Smaller fleets

The scenarios with the prefix `quarter_` have 150 satellites. The target is a share ratio of 0.85 in the median and 0.80 on every seed.
Where the ideal protocol stays under 0.87, it is 92% of the ideal protocol's ratio.

| Scenario | Efficiency | Worst share ratio of each seed | The ideal protocol's |
| --- | --- | --- | --- |
| `nominal` | 0.945 | 0.944, 0.903, 0.926 | 0.94, 0.93, 0.95 |
| `saturated` | 0.946 | 0.916, 0.932, 0.897 | 0.94, 0.93, 0.94 |
| `narrow_mesh` | 0.936 | 0.824, 0.863, **0.844** | 0.93, 0.93, 0.93 |
| `degraded` | 0.942 | 0.925, 0.931, 0.848 | 0.93, 0.93, 0.93 |
| `long_fades` | 0.935 | 0.898, 0.869, 0.878 | 0.94, 0.93, 0.94 |
| `cut_off_region` | 0.942 | 0.923, 0.840, 0.920 | 0.93, 0.93, 0.93 |
| `throttled_region` | 0.940 | 0.886, **0.589**, 0.893 | 0.92, 0.89, 0.93 |
| `separate_planes` | 0.936 | **0.572**, 0.871, **0.723** | 0.82, 0.89, 0.83 |

## Against other routing modes

Each cell is the efficiency, the worst share ratio, and the medium file median in seconds, for seed 48.

| Scenario | Default | `backpressure` | `ecmp` |
| --- | --- | --- | --- |
| `nominal` | 0.947, 0.92, 1.5 | 0.936, 0.25, 20 | 0.417, 0.00, 19 |
| `saturated` | 0.948, 0.91, 9.8 | 0.927, 0.17, 67 | 0.552, 0.04, - |
| `huge_files` | 0.948, 0.93, 1.1 | 0.866, 0.40, 11 | 0.160, 0.09, 1.4 |
| `policies` | 0.947, 0.90, 20 | 0.926, 0.21, 125 | 0.705, 0.05, - |
| `small_flood` | 0.947, 0.90, 2.6 | 0.933, 0.27, 33 | 0.583, 0.00, - |
| `degraded` | 0.948, 0.90, 7.3 | 0.937, 0.23, 44 | 0.566, 0.05, 98 |
| `narrow_mesh` | 0.928, 0.71, 18 | 0.838, 0.30, 42 | 0.422, 0.04, 155 |

The default has 2.1 times the goodput of ECMP, as a geometric mean. Backpressure nearly matches its goodput, but not its fairness.

## Unusual links

Simulated at full rate with seed 48.

| Link | Efficiency | Target |
| --- | --- | --- |
| A receive-only downlink at 5% loss, with a return path elsewhere; with none | 0.953; 0.881 | 0.92; 0.85 |
| 1 Gbit/s with 250 ms of delay; three hops of 10 Gbit/s | 0.934; 0.925 | 0.92 |
| A 100 Mbit/s downlink over a 4 kbit/s uplink | 0.923 | 0.90 |

## The largest and fastest fleets

These single runs take up to 146 CPU minutes each. The [journal](long-simulations.md) has their options and earlier commits.

| Scenario | Efficiency | Worst share ratio |
| --- | --- | --- |
| Ten times the real bytes and link rates, 159 Gbit/s | 0.932 | no backlog |
| The same links under a backlog, 350 Gbit/s | 0.941 | 0.925 |
| That, with relay buffers of 128 MiB instead of those ports' default of 469 MB | **0.489** | **0.468** |
| Hidden bottlenecks with relay buffers of 8 MiB, at the full rate: 0.3.0, seed 57, 62 s | **0.802** | **0.631** |

The run with 128 MiB was made while a ground node's credit [limited such fleets](bugs/bug-514-small-buffers.md), and has not been repeated.

## Ground machines

`benchmarks/store/ground_scaling.py` on 0859a0f. Each machine is offered only 0.4 Gbit/s, which the slowest tunnel carries. The target is 85% of linear.

| Machines | Decoded, Gbit/s | With one node and its store down | Released meanwhile, of linear |
| --- | --- | --- | --- |
| 1 | 0.35 to 0.38 | | |
| 4 | 1.51 | 1.47 | 89 to 132% |
| 16 | 6.06 | 5.91 | **71%** |

## Cost of the fixes in 0.3.0

`benchmarks/node/headline_figures.py` with `/dev/shm`, on 33cb766 and eda05ab in turns.
Large files are slower because the store [allocates each whole file first](ciphertext-packets.md#why-030-was-slower-than-eda05ab), which takes a second on a RAM disk.

| Figure | 0.3.0 | eda05ab |
| --- | --- | --- |
| One file, Gbit/s | 5.3, 7.0, 5.8 | 7.0, 8.3, 8.1 |
| Eight files, Gbit/s | 6.8, 7.1, 6.9 | 5.9, 9.6, 8.9 |

`SEEDS="71 72 73" scripts/benchmark.sh simulated` on 33cb766, with seeds that nothing was tuned on. Of the runs with a backlog, 40 of 42 with 600 satellites
keep promise 4, and 22 of 24 with 150. The table has the load scenarios, and those with a violation. The worst is [a backlog that ends at a partition](bugs/bug-1652-backlog-ends-at-a-partition.md).

| Scenario | Median efficiency | Worst share ratio of each seed |
| --- | --- | --- |
| `nominal` | 0.947 | 0.920, 0.863, 0.906 |
| `saturated` | 0.948 | 0.880, 0.918, 0.903 |
| `huge_files` | 0.949 | 0.927, 0.941, 0.929 |
| `policies` | 0.948 | 0.905, 0.913, 0.917 |
| `small_flood` | 0.947 | 0.923, 0.878, 0.890 |
| `degraded` | 0.947 | 0.893, 0.891, 0.856 |
| `narrow_mesh` | 0.933 | 0.841, 0.833, **0.797** |
| `long_fades` | 0.923 | 0.848, 0.800, 0.865 |
| `cut_off_region` | 0.947 | 0.864, 0.864, **0.678** |
| `quarter_throttled_region` | 0.934 | 0.852, **0.781**, 0.856 |
| `quarter_separate_planes` | 0.936 | 0.801, 0.874, **0.705** |

On 18c335c, **27** of the 997 scored random fleets of the new seeds 120001 to 121000 violate promise 4, the worst with 0.49. None violates another promise.
In 9 of them, a tenant that is backlogged for a whole minute gets 0.70 to 0.80. Each fleet ran once, without the variants that `simulate-fleets` compares.
The journal has [the causes](bugs/bug-1389-remaining-share-violations.md), and the [shares](mesh-fixes-cost.md) before and after the fixes, also [with other seeds](shares-during-the-fixes.md).

## Operations

`benchmarks/fleet/measure_operations.py`, with 643 processes on eight machines ([runs](operator-trial.md#600-satellites)). Each cell is one run's maximum, in seconds.

| Load | Telemetry age (target 5) | Command (2) | Slowest query (0.2) |
| --- | --- | --- | --- |
| Real link rates, 0.3 Gbit/s | 4.0 | 0.61 | 0.17 |
| `saturated` at scale 0.05 | **5.7** | 1.3 | **0.73** |
| The same with a congested backhaul | **48** | **3.7** | **1.6** |

## Idle nodes

On 8e11692, 643 idle nodes took 0.30 cores, against a target of 0.4.
