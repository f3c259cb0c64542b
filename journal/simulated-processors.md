# Processors in the simulator, and ten times the load

## Problem

The simulator's processors were infinitely fast, so its 0.941 and 0.925 for `tenfold_saturated` said nothing about satellites with four cores and links of 25 Gbit/s.
With a finite CPU time, the same fleet had **an efficiency of 0.70 and a worst share of 0.37.**

## The model

A node's cores share the work of each step, and its next step waits for them. A step receives at most 10 ms of work, and the socket holds 64 MiB. An overloaded node thus polls late, as the daemon does.

| Cost | Default | Measurement |
| --- | --- | --- |
| A step | 100 us | [71 us, plus 29 us for each batch](hop-cost.md) |
| A hop, half for each direction | 1.1 s/GB | [A saturated relay on four cores](independent-lanes.md#results) |
| A source, in addition | 2.6 s/GB | [Its passes](passes-at-the-ends.md#each-pass-and-the-roofline), less half a hop |
| A ground node | 3 s/GB | [The same entry](passes-at-the-ends.md#the-rates): 2.9 to 3.1 into a directory, 2.5 into S3 |

The fleet's 3.6 s/GB for a hop is no cost of a byte, because most of it is waking up. The defaults reproduce it (below), so I used them, and ran 3.6 and 7.4 as a pessimistic case.

All work is charged to the steps. Charging the intake and the ground's workers to their jobs would be closer to the daemon, but couples two queues; it was not built. The model also lacks a limit for one thread,
shared hosts, stalls and loss between hosts. A step costs the same on a ground node, whose real steps cost more with 40 stations.

**Two artefacts of `--scale` looked like results.**

| Artefact | Effect | Remedy |
| --- | --- | --- |
| A source's batch of 64 symbols does not shrink | It stalled a node for 29 ms at scale 0.002 | Its cost is spread over the following packets. That alone gained nothing, which pointed to the real cause below |
| [The rule for slow stores](store-choice.md) has fixed rates | Busy scaled stores counted as slow, and 9% of the data was sent again: efficiency 0.854 | `DeliveryStoreSettings::size_factor`: 0.941 on the same seed |

A ground node's memory and scratch space still do not shrink, so compare `stored_bytes` with the decoded bytes. Polls above 40 ms idle every link, because they exceed a terminal's queue.

## Against real runs

The virtual machines have stores of 1,400 Mbit/s with syncs of 50 ms, and an intake of 3,800 Mbit/s. A ground host has about 4 cores and takes 37 s/GB, with its MinIO and its tunnels.
These come from the record of seed 31847, except the sync time, which is a guess. The scale is 0.05. The prediction for 35 Gbit/s was committed (8c75f401) before its record was read.

| `full_size` | Efficiency | Worst share | Small file's median; p99, s | Last receipt, s | CPU s/GB: a hop; a station |
| --- | --- | --- | --- | --- | --- |
| 17 Gbit/s, seed 31847: real | 0.931 | 0.836 | 0.52; 2.2 | 155 | 3.4; 4.3 |
| Simulated without limits | 0.949 | 0.886 | 0.26; 1.2 | 150 | |
| The model | 0.927 | 0.779 | 0.87; 2.0 | 199 | 3.5; 3.6 |
| 35 Gbit/s, seed 11351: real | 0.821 | No window | 0.81; 4.0 | 110 | 3.0; 3.5 |
| The prediction | 0.838 | No window | 1.05; 3.3 | Over 160 | 3.3; 3.0 |
| The same without the stores' artefact, afterwards | 0.843 | No window | 1.03; 3.8 | Not run | |

**The efficiencies and the CPU times agree; the tails do not.** The rows of the model and the prediction still had the stores' artefact, which sent 7 to 10% of the data again.
Without it, the ground hosts' processors bind, and nodes wait for a store 13% of the time, against the real 15%. The real hosts lost 4.5% of their backhaul packets before their cores were full, which the model does not know.
So it says whether processors and stores suffice, and the agreement at 35 Gbit/s is partly luck.

Small cases, with real processes on a busy machine:

| Case | Real | Simulated |
| --- | --- | --- |
| Three downlinks of 300 Mbit/s into two stores of 150: files released in 40 s | 21 | 22 |
| A relay on one idle core, from [its benchmark](independent-lanes.md#results), Gbit/s | 10.4 | 6.5 by the formula: one core takes less for a byte than four |
| A ground node pinned to one Zen 5 core, offered 5 Gbit/s: Gbit/s | 3.0, 3.0 | 2.5, with the costs of Zen 3 |
| Its three tenants in seconds 3 to 10, with the weights 1, 1 and 2 | Equal | Equal |

The pinned case is that of `check_processor_model.py`, at 0.35 of its rates. Its other two cases need an idle machine, and have not run. Why the weights do not show within 10 s was not traced.

## Rounds gave a source more than it could send

A tenant's shortest file gets its whole share, up to its satellite's four links. Four cores send 10 Gbit/s of their own data, and less while they relay. The grants expired, the downlinks idled,
and the overloaded sources delayed the data that they relayed.

| Option | Verdict |
| --- | --- |
| Learn each flow's rate from its expired grants, [as for slow disks](usable-rates.md) | Not tried alone. It needs about a second, and a file lasts about a second |
| Divide the satellite's rate between its flows' demands | No change to the solver, but a busy satellite has 15 flows, of which one or two have grants |
| Report lower link capacities | It would limit relayed data too, which costs a third as much |
| **One arc in front of each satellite, in the bargaining and in both solvers** | Chosen. The setting is `source_rate_mbps`. Rounds with a coordinator of 0.3.0 ignore it |

| Efficiency at a `source_rate_mbps` of | None | 9,000 | 7,000 | 5,000 to 6,000 |
| --- | --- | --- | --- | --- |
| 96 satellites | 0.816 | 0.930 | 0.944 | 0.948 |
| 600 satellites, seed 801 | 0.700 | | 0.919 | 0.939 |

The default is 1,500 Mbit/s for each core. Four cores then keep enough time to relay a downlink of 10 Gbit/s. A source still exceeds the rate where links would be idle.

**The scores count a stated source rate as a capacity.** Against the links alone, the worst share of seed 801 stayed at 0.32: a tenant with one file had a share of 25 Gbit/s, of which no four-core satellite can send over 0.4.
With the source as a capacity in the bargaining and the scores, it is 0.83. That rate is a setting, not the hardware's limit: such a tenant gets 6 Gbit/s where an otherwise idle satellite could send 10.

## Results

`benchmarks/mesh/write_tenfold_scenarios.py`, and `simulate --no-payload --scale 0.01`. Nothing was tuned on these seeds. A run takes 13 to 30 CPU minutes; at the full scale it would take over 150.

| Scenario | Stores | Commit | Seeds | Efficiency | Worst share | Stored, of the decoded bytes |
| --- | --- | --- | --- | --- | --- | --- |
| `tenfold_saturated`, 65 s | 32 | ac2b6a4a, with the stores' remedy | 811 to 813 | 0.941, 0.938, 0.933 | 0.861, 0.876, 0.843 | 0.91 to 0.94 |
| | **48** | 026d307f | 811 to 813 | 0.942, 0.937, 0.934 | 0.858, 0.876, 0.850 | 0.96 |
| The same with 3.6 and 7.4 s/GB and no cost for a step, 61 s | 32 | ac2b6a4a, likewise; 026d307f | 811 | 0.687; 0.750 | 0.500; 0.655 | |
| `tenfold_burst`, 70 s | 32 | 8c75f401 | 811 | No backlog | Over 1 | |
| `tenfold_outage`, 90 s | 32 | A draft of 8c75f401, scored against the links alone | 811 | 0.926 | 0.810 | |
| The same, 82 s | 32 | 851c8b58 | 812 | 0.941 | 0.919 | |

All five promises held, except promise 4 with the pessimistic costs. Four cores then relay 8.9 Gbit/s, so no protocol exceeds about 0.85. The rest is the protocol's: a satellite's relayed data has no such arc.
[Usable rates](usable-rates.md), which came between the two commits, are the likely cause of that row's gain.

With 32 stores, their queues grew by about 10 GB for each ground node, which the default scratch space holds for about this long. With 48 they grew half as fast, and medium files' p99 from the last byte to the receipt was still 10 s or more.
**So these runs do not show that the stores keep up for longer than a minute.** The burst's receipts take 2.1 s in the median and 4.2 s at p99, or 2.2 and 5.1 s after the outage.

**The ground that this needs.** At 345 Gbit/s, 20 ground nodes use 6.9 of their 16 cores, or about 17 at the fleet's 7.4 s/GB. The stores' rate is that of [one MinIO on 32 cores](passes-at-the-ends.md#the-rates).
Stores like those of the full-size run would not do: a catalog has at most 128, which take 180 to 200 Gbit/s together. A scenario with more of them corrupted the simulator's memory, and is now refused.

**The outage of three hours is scaled in time.** Its 137,000 files are submitted at the start, where full spools refuse 63% of the bytes, and the ground is cut off for 20 s. The burst starts 10 s after the return.
Goodput is above 0.9 of the bound from 1 s after the return. That run exercises no timer above 20 s; the next one does, at a lower resolution.

## Refused bytes in an outage of two hours

This is the scenario of [the fluid model](file-order.md#deadlines-and-full-spools), seed 2, now on the product: 120,000 files of 2 GB in two orbits, and no ground from second 1,200 to 8,400. `refusal_retry_s` makes a refused file a lost one.

| Run | Refused, % | p99, s |
| --- | --- | --- |
| Oldest first; fullest first | 29.1; 22.8 | 7,170; 9,150 |
| Target | 25.1 | 10,755 |
| The fluid model with the product's solver | 23.9 | 8,044 |
| **The product in true time:** scale 0.0002, polls of 50 ms, rounds of 3 s | **24.7** | **8,055** |
| The product ten times as fast, with polls of 20 ms and rounds of 1 s; of 50 ms and 1.5 s | 25.4; 28.3 | 8,347; 9,162 |

Promises 1, 2, 3 and 5 held in each. Promise 4 did not, and is not measured by them: rounds take seconds, and polls of 50 ms leave the links 0.77 of their rate, which also raises the refusals. The true-time run took an hour of CPU time, on one seed.

## A ground without enough cores collapses

With four ground nodes whose cores carry 0.68 of the downlinks, the efficiency starts at 0.7 and falls to about 0.15 within 15 s. The stations' windows differ by chance, so one node seems slow.
The rule for half of the relay buffer then bypasses it at a delay of 0.7 s, and the added load demotes the next ones. At times three of the four are demoted.

| Mean efficiency of 25 s, 96 satellites | Two seeds, or the first |
| --- | --- |
| Unchanged | 0.43, 0.31 |
| At most one bypass below eight nodes | 0.42, 0.35 |
| That rule waits for a delay of 2 s; of 4 s | 0.39, 0.40; 0.51, 0.50 |
| No bypass; no weights; no detours, against 0.33 in an earlier build | 0.54; 0.41; 0.37 |

**None was kept.** Waiting 4 s would stop a whole station for that long behind one slow node. The model may also exaggerate: it queues a ground node's whole overload in its socket, where real workers would withhold credit first.
It is a known issue, whose test needs [only eight satellites](audit-reading.md#allocation-and-forwarding).

## What remains

1. Run `benchmarks/mesh/check_processor_model.py` with a ground of several pinned nodes. If real nodes collapse too, bypass a node only while the others have unused windows.
2. The busiest satellites are both sources and relays, and use 3.5 to 3.9 cores. The worst tenants have their last file there. Rounds should route relayed data around them, or the source rate should follow the relay load.
3. The source rate assumes Zen 3 cores. A node could measure it from its own CPU time.
4. A small file of the burst waits 2 s for its store, in the median, against 0.7 s beside a backlog. The simulated stores are directories with a sequence of 50 ms syncs, whereas [real MinIO](../docs/performance.md) is faster. Model S3's requests.
5. With 32 ground nodes and 64 stores, the simulator spent a fifth of its time in the fleet agent's four loops over all neighbors at each poll, and a sixth in comparing the stores' history heads. Those exceed their limit of 1,024 there.
   A real ground node runs the same code, so these are candidates for its 7.4 s/GB. Only a count that each merged head repeated is removed.
6. Run `tenfold_saturated` for minutes, with the ground's memory and scratch space scaled, and find which stores queue.
7. Repeat the real runs' models without the stores' artefact, and add loss between hosts and [stalls](late-polls.md) as scenario keys.

## Why `source_rate_mbps` has no default

It first defaulted to 1,500 for each core. A review on real processes showed that this lowers a share that the satellite could have reached: with one core, 1.4 Gbit/s instead of 2.3.
A default must not narrow promise 4, and the count of cores is only a guess at their speed. So the operator states the rate, as the tenfold scenarios do. Without it, their efficiency was 0.70,
before [usable rates](usable-rates.md) existed. The two have not been compared since.
