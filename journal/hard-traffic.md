# Hard traffic, and the size of one ground machine

## Problem

Four loads had never run on real processes: a burst of small files beside a backlog, a file of 200 GB, the return of the whole ground to full spools, and 20 Gbit/s into S3.
[The manual](../docs/performance.md#hard-traffic) has the figures. Real runs used idle guests of 32 cores, unless stated.

`benchmarks/mesh/hard_traffic.py` runs 150 satellites, 14 stations and 4 ground nodes, with MinIO and PostgreSQL. All downlinks together have 3 Gbit/s, which keeps the guest half busy.
Only the link rates are scaled, so sizes and settings are the real ones. The huge file has 10 GB, a twentieth, as the downlinks have about a thirteenth of the real fleet's rate.

## The burst

**The first p99 was 12 s, and it was the benchmark's fault.** Weights were random, and the busiest tenant had weight 1, so its small files alone exceeded its share. The simulator gave 12.7 s, and the shares allowed no less than 10.8.
That is what fairness means, so the benchmark now gives the busy tenants higher weights, and prints the least p99 beside the result. That least was then 0.07 s, against a simulated 2.65.

The slow files belonged to the tenants that also had a backlog. Those exceed their express allowance, which is a fifth of the share, so their small files need grants. Two defects then applied.

1. A flow reports four classes of demand, and the last has the rank of the whole remainder. With small files of four sizes, the rest ranked like the flow's large file, behind large files elsewhere. Small files now share the third class.
2. A small file with a grant had the deadline of any file's end. It waited in the queues that rounds plan in front of a bottleneck, behind data whose tenants' credits had advanced it. It now gets the largest advance. A repair does too.

| Simulated, seed 1, a burst of 16 s | p99 to the receipt, s | Of the busiest tenant: median; p99 | Files over 2 s, of 16,000 |
| --- | --- | --- | --- |
| Before | 2.65 | 0.54; 3.6 | 324 |
| The classes | 2.52 | 0.51; 4.0 | 277 |
| And the advance | 1.37 | 0.34; 2.5 | 76 |

I expected the classes to be the cause, but the advance gained nearly everything. Fleets of 60 and 90 satellites cannot show either, because some of their satellites have no link for seconds.

| 150 satellites, scale 0.02, 90 s; before, after | Efficiency | Worst share | Small p99, s | Medium median, s |
| --- | --- | --- | --- | --- |
| `quarter_saturated` 1 | .947, .947 | .933, .933 | 2.19, 1.93 | 7.3, 7.3 |
| 2 | .949, .949 | .932, .935 | 1.37, 1.32 | 4.8, 4.7 |
| `quarter_narrow_mesh` 1 | .941, .941 | .904, .901 | 1.77, 1.43 | 5.7, 5.6 |
| 2 | .940, .940 | .919, .926 | 1.65, 1.58 | 6.4, 6.5 |
| A flood of 15,000 files, 1 | .944, .946 | .901, .903 | Not drained | 39.6, 41.9 |
| 2 | .945, .946 | .913, .926 | 2.83, 2.13 | 2.1, 2.7 |

The cost is that a flood delays medium files more. "Before" is an hour older than "after", and lacks a few unrelated commits.

On real processes with seed 2, the 270 tenants without a backlog have a p99 of 0.46 s, and the busiest tenant 4.5 s. Its small files take about three quarters of its share, and its oldest file an eighth.
Version 0.3.0, with a directory store, has 0.30 and 5.3 s. Its median is 0.09 s lower, of which 0.07 lie between release and receipt, where it has no S3 request or database server.
In the run with the huge file, the guest's cores waited 178 s for their host, against 10 s. The p99 from release to receipt was then 1.5 s instead of 0.34, which explains most of that run's difference.

## One file of 200 GB

`benchmarks/store/huge_file.py` sends a sparse file at its full size through the default intake, a station and two ground nodes. The machine had five runnable threads for each core, so the rates say little, but the CPU times compare.

| Store | Gbit/s | CPU s/GB of each tenth: source; ground | Peak MiB: source; a ground node | Last segment to receipt, s |
| --- | --- | --- | --- | --- |
| Directory | 5.5 | 1.5 to 1.8; 1.5 to 1.7 | 167; 368 | 16.5 |
| MinIO | 3.1 | 1.2 to 1.9; 1.7 to 1.9 | 198; 684 | 2.4 |

Nothing grows with the position in the file, and both releases verified. Segments grow to 24 MiB, so the file has 7,948 of S3's 10,000 parts.
A directory store reads the whole file back before the receipt. Holes make that fast; a disk of 2 GB/s would need 100 s.

## The return of the ground

Recovery is the second from which every mean over 3 s has 90% of the earlier efficiency. It counts from the start of the servers and nodes. The first second exceeds 100%, because the stations' queues drain at the backhaul's rate.

| Outage | Run | Recovery, s | First receipt, s |
| --- | --- | --- | --- |
| Ground nodes, MinIO and PostgreSQL, 30 s | Real | 0 | 2.0 |
| The same with 0.3.0 and a directory | Real | 0 | 1.2 |
| Only MinIO and PostgreSQL, 30 s | Real; the servers took 0.9 s | 3 | 2.2 |
| MinIO and PostgreSQL, 900 s | Real, 60 satellites, shared machine; the servers took 1.9 s | 9 | 6.1 |
| Both hang for 400 s | Real, 45 satellites, shared machine | 7 | 3.9 |
| MinIO and PostgreSQL, 1,900 s | Likewise, but overloaded; the servers took 7 s | **Not by 30** | 11.3 |
| Ground nodes; the backhauls; also the stations, 200 s | Simulated, 60 satellites | 0; 0; 1 | 3.4; 0.5; 5.2 |
| Ground nodes, three hours | Simulated, 45 and 60 satellites | 0, 0 | 5.1, 2.7 |
| The backhauls, three hours | Simulated, 60 satellites | 0 | 2.6 |

In the overloaded run, data flowed 4 s after MinIO answered. It then fell to a fifth twice, while other benchmarks ran at a higher priority and the stations reported a slow ground node. I did not repeat it on an idle machine.

No product change was needed, because the waits that an outage reaches are short:

| Timer | Limit | After three hours |
| --- | --- | --- |
| A store's probe, a segment's retry, a source's query, a deferral | 3 s each | They are the recovery time |
| Dialing; a handshake | 0.5 s; 2 s | Unchanged |
| A batch in a relay | 120 s | Dropped, and repaired while other data fills the links |
| An incomplete stream without a query | 2 h | Sent again. Stored segments stay |
| A refused segment's deferral; a station's bypass | 15 min; 5 min | Only a store that passes its probe starts the first, and only a slower node the second |
| A staged file's lease; the daily key | 168 h; 36 h | Not reached |

A real chain with PostgreSQL also had its wall clocks advanced by 3 and by 50 hours during an outage. The first receipt came 3.9 and 2.4 s after the restart, and a file of 100 MB resumed with 18 and 9 MB sent twice.

## One ground machine

`store_targets.py` with four stations of 8 Gbit/s, 16 to 20 GB, MTU 1500. Single runs, and the busy cores in the steady part.

| Variant | Gbit/s | Ground node | MinIO | Senders | Latency proxy | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| S3 at 30 ms | 17.7 | 6.0 | 11.5 | 7.2 | 2.5 | 4.7 |
| 128 writes instead of 64 | 18.0 | 6.2 | 12.0 | 7.1 | 2.7 | 3.8 |
| MinIO with `--no-compat` | 17.8 | 6.6 | 9.0 | 8.0 | 2.9 | 5.1 |
| Pacing windows of 8 ms | 18.8 | 6.1 | 11.6 | 7.1 | 2.5 | 4.3 |
| **No proxy**; three later runs | **21.8**; 21.9, 22.4, 22.2 | 7.3 | 12.7 | 7.7 | | 4.2 |

**The machine binds, and the benchmark's own programs take a third of it.** At least 84% of the cores are busy in every variant, and no limit of the ground node changed the rate by more than 6%.
Sparing MinIO 2.5 cores gained nothing, so I suspect the copies: each byte crosses loopback four times with the proxy, and three times without. The guests have no hardware counters to confirm that.
A machine with its own store has no proxy, so that case is the figure. The ground node takes 2.6 CPU s/GB there, and MinIO 4.4.

**With stations of 16 Gbit/s, the same machine stored only 13.4 Gbit/s.** The steady rate was unchanged, so about 3 s were lost at once. A trace showed 900 MB of incomplete segments near the end, beyond `assembly_bytes`.
A batch's deadline is the time at which its file's last byte should leave, so the last 700 ms of a file share one deadline, apart from jitter. A station's queue of 200 MB sorted by that jitter.
A full downlink hides this, because it sets each deadline to the present. A station now does the same for all data that is not overdue.

| Alternating runs, S3 at 30 ms | Gbit/s | Peak of incomplete segments, MiB |
| --- | --- | --- |
| Before | 13.3, 13.5 | 958, 840 |
| After | 18.3, 18.6 | 25, 49 |

One earlier run without the change had the 900 MB and no stall, so the spill to scratch space is only the likely cause of the lost seconds. Neither the simulator nor the shared machine reproduced any of it.

## Eight files: the station's pacing is not the limit

[The earlier entry](passes-at-the-ends.md#what-remains) suspected the 2 ms window of `StationForwarder::poll()`. Single runs, in Gbit/s:

| Window of the station; of every link | One chain at 8 Gbit/s | At 25 Gbit/s | Eight files through the proxies |
| --- | --- | --- | --- |
| 2 ms; 3.5 ms | 7.47 | 22.7 | 15.8, 14.5 |
| 4 ms; 3.5 ms | 7.39 | | 15.6 |
| 8 ms; 8 ms | 7.50 | 23.0 | 15.0, 15.0 |
| The same, with 8 lanes | | | 13.9, 13.1 |
| 2 ms; 3.5 ms, proxies without loss | | | 15.5 |
| 2 ms; 3.5 ms, with the station's new order | | | 15.2, 15.9 |

In the first run of each pair with 8 ms, the backhaul's link kept 3.5 ms. The chains have no loss and no delay. Without proxies, one chain carries 95% of what its links allow. **The benchmark's proxies bind:** with or without loss, 17 Gbit/s cross them, and the receiving thread of each is 80 to 90% busy. quinn's four connections have four proxies.
The ground node's thread, at 70 to 80%, would bind next. These files have 1 GB, twice those of the manual's figure, which pays the same start and end in half the time.
The target of 22 also needs faster links, because 25 Gbit/s with 5% loss carry 22.7 before any start-up. The three nodes took 6.3 to 7.2 CPU s/GB, as before; their roofline of 4.7 is unchanged.

## What remains

1. Repeat an outage of the stores for over 30 minutes on an idle machine. The simulator has no S3 or PostgreSQL, so three hours of that are read from the code and not run.
2. A backlogged tenant's small files still wait 0.4 s for a round, and its largest ones seconds. The oldest file's eighth could yield to them for a few seconds.
3. The impairment proxy needs a second receiving thread before eight files can show the nodes' limit.
4. A hung store makes stations call some ground nodes slow for a minute.
5. The scorer does not know of a store's outage, so the cases `store` and `hang` ignore promise 4.
6. A satellite's queue can shuffle the end of a file as the station's did. A deadline that rises slowly within a file would end that everywhere.
7. No ground machine has run with a real network card, TLS or disks at this rate.
