# Where the time goes at full size

`full_size` has 600 satellites, 40 stations, 32 ground nodes and 32 MinIO stores, as 672 processes on 128 virtual machines of 4 cores.
[The procedure](slow-machines.md) is the same for every run.

## The questions

One machine carries a tenth of this load, so only real machines can answer these:

1. Do the queues for slow stores and the steering around slow nodes keep the downlinks busy at 17 Gbit/s, and what do they do to the worst share?
2. Does the catalog, which chooses each file's store by load, remove the small files' wait and the tail of the large ones?
3. What binds next?

## Results

One run each, on two clusters. "Taken" is the CPU time that the hypervisors took from the satellites' hosts: the mean, and the highest.
All runs but a541ae8's use one PostgreSQL catalog. Promises 1, 2, 3 and 5 held in each, and all 3,272 files were verified and acknowledged.

| Run | Cluster | Commit | Seed | Poll, ms | Efficiency | Worst share | Small p99, s | Last receipt, s; over the simulator's | Taken, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | A | 2d7c18a | 52817 | 5 | 0.908 | 0.690 | 2.7 | 179; 1.21 | 15; 52 |
| 2 | A | 2d7c18a | 52817 | 1 | 0.846 | 0.766 | 2.4 | 182; 1.23 | 17; 49 |
| 3 | B | a541ae8 | 84011 | 5 | 0.799 | 0.616 | 29.3 | 200; 1.39 | 7; 47 |
| 4 | B | 9dd2343 | 84011 | 1 | 0.936 | 0.390 | 1.8 | 149; 1.036 | 8; 50 |
| 5, with faults | B | 9dd2343 | 84011 | 1 | 0.930 | 0.801 | 1.9 | 161; 1.113 | 7; 46 |
| Target; with faults | | | | | 0.92; 0.89 | 0.80 | 2; 5 | 1.04; 1.10 | |

Runs 1 and 2 were traced, and led to two changes. Nothing was tuned on seed 84011. Its simulated run, of 8e3301d, has 0.949, 0.893, 0.9 s and 144 s.
Run 5's faults are a ground host at a quarter of its speed, another cut off for 30 s, and a host of satellites that loses power.

**The limit** is the time in which the downlinks' capacity, net of loss, sums to the files' 307 GB: 134 s, or 140 s with headers. Run 4 took 1.11 times the limit, and a541ae8 1.49 times.

### What each change gained

The clusters differ, and no run has the store queues without the catalog, so these are attributions from the records and from smaller runs.

| Change | Evidence |
| --- | --- |
| [Store queues](slow-stores.md), [steering](slow-ground-nodes.md) and the [catalog's](catalog.md) choice of a store | Run 1 against run 3: the downlinks are 96% busy instead of 81%, and the small files' p99 falls tenfold. From run 3 to 4, the nodes wait for a store 4% of the time instead of 49%, and MinIO's CPU time falls from 16 to 10 s/GB |
| Files leave a stalled store | In run 1, one store's disk was saturated for 90 s, and five files waited 60 to 97 s for their receipts. The p99 of that wait for large files is 6 s in run 4, and 21 s with the slow host of run 5. No disk stalled in those two |
| [A terminal queue that follows late polls](late-polls.md) | At 1 ms, the downlinks are 90% busy in run 2, and 98% in run 4, whose hosts were also quieter |

**A wrong guess.** The simulator said that polls of 1 ms would only help. In run 2 they cost 0.06, because the terminal's queue held 3.5 polls, and the hypervisors' stalls were longer.

### What stands in the way

- **The worst share follows the slowest satellite host.** The score uses the emulated links, which a host without CPU time cannot fill. In run 4, tenant-22 had one file of 3.3 GB, on a satellite
  whose host lost 60% of its CPU time from second 55 to 90. The file took 19 s to be accepted, and was decoded at second 120. In run 5 that host lost 3%, and the same file took 5 s and ended at second 74.
  Run 4 has no other violation. Run 1's worst tenant [had the same cause](late-polls.md). No allocation can repair that; fewer CPU seconds for each byte at the source can, or a score against the hosts' measured rates.
- **A hop costs more, not less:** 4.2 CPU s/GB in run 4, against 3.4 for a541ae8 with its polls of 5 ms. With those polls, run 1 took 3.0. Wake-ups, and not bytes, are the cost to cut.
- **Run 5's last receipt** belongs to a file of 343 MB whose satellite's flow decoded almost nothing from second 138 to 148. That was not traced. The next file ends at 153 s, or 1.06 times the simulator's.
- **The backhauls still lose 7 to 8% of their packets,** against 12%. The place of that loss is unknown.
- The ground's hosts are 41% idle, and a quarter of their time goes to the tunnels between the virtual machines. Twice the load needs fewer crossings or cheaper bytes there.

## Congestion at the ground hosts

Encryption, links between ground nodes and the log export followed run 5. These runs have seed 52817, whose simulated last receipt is at 147 s. None meets all four targets.
Cluster D was slower than C, and had no run of the unchanged code, so **only runs on one cluster compare.** "Taken" is the mean for the satellites' hosts, and for the ground's.

| Run | Cluster | Code | Efficiency | Worst share | Small p99, s | Last receipt over the simulator's | Repaired; redirected, million symbols | Taken, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | C | 7d1fef7 | 0.911 | 0.724 | 2.6 | 1.13 | 3.1; 14.7 | 4; 6 |
| 7 | C | The same without links between ground nodes | 0.921 | 0.783 | 2.9 | 1.11 | 1.3; 0 | 4; 5 |
| 8 | D | Changes 1 to 3, and striping from 64 MB | 0.898 | 0.820 | 5.5 | Over 1.42, with one file open | 40.1; 2.4 | 7; 8 |
| 9 | D | Changes 1 to 4, and warm stores | 0.845 | 0.699 | 16.5 | 1.33 | 33.0; 2.1 | 6; 9 |
| 10 | D | Changes 1 to 5, and warm stores | 0.892 | 0.813 | 3.5 | 1.17 | 0.5; 0.7 | 9; 8 |

A ground host receives its node's streams and its store's uploads through one tunnel, which loses 3 to 6% of the packets. Some hosts are therefore always congested, and the remedies for one slow node amplified that.

| Change | Cause | Its own gain |
| --- | --- | --- |
| 1. A station hashes each detour to one node, and gets none for a node that two stations find delayed | Every station tried its ports in order, so ground-0 to ground-8 carried the detours, and got 384 of run 6's 512 faults | The bias is gone. A simulated slow receiver: 11% of all symbols forwarded before, under 0.5% now |
| 2. Stations avoid a demoted node | It received its streams only to pass them on | Simulated: 2,280 forwarded symbols before, none now |
| 3. A node that finds an exported log current skips up to 31 passes | All 32 nodes read each tenant's log from the first store after each release | That store's CPU time is 1.3 times the mean in run 10, against 1.5 in run 6. One sample each |
| 4. A delay causes a bypass after 20 s, unless the node stalls or holds a quarter of the buffer. A node that fills the uplink is not slow | Most bypasses in run 8 came at 4 s, with a tenth of the buffer in use | Simulated congestion of 8 s: 9,206 repairs before, 852 now. No gain in run 9, where the limit of half the buffer fired instead |
| 5. A demotion needs a quarter of the stations, and a station bypasses at most two nodes, or one in 16 | One station and a peer demoted a node. The sources then sent its backlog again, and the station's queue filled half of the buffer for the next node at once. Over ten nodes were demoted together | Run 9 to run 10: the collapse is gone, with 17 bypasses and no demotion. The two rules were not measured apart |

**Wrong guesses.** Striping files from 64 MB should have removed the hot spots. Run 8 collapsed all the same, and a store that is slow for all nodes caused repairs in a test, so it was dropped; it is untried with change 5.
I also expected fewer detours to be enough, but they may have hidden the collapse in run 6. *Warm stores* sent small files to stores with an open session, because opening one took up to 2.3 s.
The slowest small files then waited for their writes instead, and a bucket beside a directory got none of 100 files, so that was dropped too.

**Next.**

1. The tail of run 6 was repair: the bulk ended at second 152, and the last files then got bursts 7 to 14 s later, which fits the source's congestion margin of up to 12 s. That margin could end with the flow's backlog.
2. A small file's write to a congested host takes seconds, and is repeated elsewhere only after 3 s. Repeat it after about 1 s, or let the catalog name the stores without uploads.
3. Run 10 still raised the fault `ground node` about 200 times. A bypass has no counter or log entry, and its limit of two nodes has no test.
4. PostgreSQL took 0.7 cores before the log export too. The ground thread's time in `std::_Rb_tree_increment`, under 1% of a host, was not traced.

## Default settings on three new seeds

The question: do default settings reach the four targets on seeds that nobody has traced, beside a541ae8 on the same machines? The code is 86a009a, with end-to-end encryption, links between ground nodes and one PostgreSQL catalog.
The simulated references are of 560b25d. No host was replaced. All 3,272 files were verified and acknowledged in each run, and **runs 12 to 15 kept all five promises.**

| Run | Seed | Efficiency | Worst share | Small p99, s | Last receipt, s; over the simulator's | Limit, s | CPU s/GB: a hop; the ground | Taken, %: mean; highest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 11: a541ae8, polls of 5 ms | 60493 | 0.824 | 0.761 | 18.1 | 192; 1.33 | 135 | 2.9; 7.8 | 6; 34 |
| 12 | 60493 | 0.930 | 0.877 | 2.6 | 175; 1.21 | 135 | 3.4; 7.8 | 8; 49 |
| 13 | 77231 | 0.929 | 0.846 | 1.9 | 144; 1.15 | 117 | 3.6; 8.0 | 8; 57 |
| 14 | 91357 | 0.917 | 0.881 | 4.1 | 146; 1.09 | 126 | 3.7; 7.8 | 6; 55 |
| Median of 12 to 14 | | 0.929 | 0.877 | **2.6** | **1.15** | | **3.6; 7.8** | |
| 15, with run 5's faults | 91357 | 0.915 | 0.929 | **7.0** | 154; **1.15** | 126 | 3.8; 7.9 | 7; 51 |
| Target; with faults | | 0.92; 0.89 | 0.80 | 2; 5 | 1.04; 1.10 | | 1.5; 4 | |

The mesh now keeps its targets, and **both misses arise on the ground.** The downlinks are 97% busy, and in runs 12 and 14 the last byte was decoded at 1.04 times the simulator's last receipt. Two things follow it:

1. **Large files wait for one congested store.** In run 12, three of them got their receipts 28 to 36 s after their last bytes. Stores 22 and 0 raised most of the `slow store` faults, and the hypervisor took most from host 22.
   A file stays on a store that gives it 12.5 MB/s, although 30 other stores are idle by then. The nodes waited for a store 28 to 39% of the time, against 4% in run 4 at a similar loss.
   The clusters differ, so that may be a regression; the two builds have not run on the same machines.
2. **Repairs trickle into an empty mesh.** In run 13, the bulk ended at second 128, or 1.02 times the simulator's. One satellite then paused, and delivered another 150 MB in bursts from second 132 to 143. I take those for repairs, about 13 s after their first pass.
   The guess above, the congestion margin, does not fit, because that margin already ends with the backlog. The learned timeout would: it is the peak lateness plus up to 5 s, and early repairs are limited to a tenth of the recent symbols.
   Where the first pass was lost is not traced. The likely place is a bypass of a ground node, which has no counter.

A small file's p99 is almost all between its last byte and its receipt. The hosts of the ground nodes lose 6 to 8% of their incoming packets in the tunnels, and their own sockets dropped fewer than 900 in a run.
That loss also slows the TCP connections to the stores. Stations raised the fault `ground node` 130 to 176 times in the runs without a fault.

## Why the ground waited

The question, for nine machines: do the uploads' TCP bursts cause the loss into a ground host, and does pacing or another congestion control remove it?

The next question, for 128 machines, since nine did not reproduce the loss: with every placement, request, transaction, bypass and repair logged, why do large files share a store, and where do small files wait?

[The answers](store-choice.md) have their own entry.

## Three further seeds

The question: with that choice of stores, striping from 64 MB and the record of acceptances, do default settings reach the four targets on new seeds?
The code is fb7072e, and the simulated references are of 18fe718. All five runs had the same machines. All 3,272 files were verified and acknowledged in each, and promises 1, 2, 3 and 5 held.

| Run | Seed | Efficiency | Worst share | Small p99, s | Last receipt, s; over the simulator's | Limit, s | Waiting for a store | Backhaul loss | Taken, %: mean; highest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16: a541ae8, polls of 5 ms | 31847 | 0.806 | 0.582 | 23.0 | 200; 1.33 | 138 | 67% | 9.9% | 4; 34 |
| 17 | 31847 | 0.931 | 0.836 | 2.2 | 155; 1.036 | 138 | 19% | 0.8% | 4; 36 |
| 18 | 45763 | 0.928 | 0.826 | 2.9 | 136; 1.049 | 122 | 9% | 0.6% | 6; 51 |
| 19 | 68209 | 0.917 | **0.749** | 2.8 | 149; 1.078 | 129 | 4% | 0.8% | 6; 55 |
| Median of 17 to 19 | | 0.928 | 0.826 | **2.8** | **1.049** | | | | |
| 20, with run 5's faults | 68209 | 0.912 | **0.680** | 2.6 | 146; 1.054 | 129 | 11% | 0.6% | 6; 44 |
| Target; with faults | | 0.92; 0.89 | 0.80 | 2; 5 | 1.04; 1.10 | | | | |

The runs take 1.11 to 1.15 times the limit. The tail has left the ground: in runs 17 and 19, the last five files got their receipts within 1 s of their last bytes. In runs 18 and 20, one file waited 5 and 8 s.

- **Both violations of promise 4 are tenant-07's.** From second 49 to 63, its only backlog was two files on hosts 100 and 46, which lost 50 to 60% of their CPU time in both runs. In that time it got 15 to 50% of its share,
  and 70 to 95% before. The score uses the emulated links' rates, which such a host cannot fill. The simulator gives that seed 0.916. No run has the same seed on other hosts, so this is an attribution.
- **The slowest small files** are of three kinds. Some take 2 to 4 s from their first to their last byte, often several from one satellite. Some wait for a write and its hedge, about 1.5 s.
  Others get their receipt 2 to 4 s after their write has started. One such file in a traced run had a write of 0.08 s, so its receipt was probably lost, and the next query can follow 3 s later.
- **A byte costs what it did.** A hop takes 3.4 to 3.7 CPU s/GB, against 3.5 for a541ae8, and a ground node 7.3 to 7.7, against 8.4. One machine shows 3.6 for a ground node at the same rate. The difference is not traced; 40 stations, 31 peers and the checks of 32 stores are candidates.
- Stations raised the fault `ground node` 12 to 48 times in the runs without a fault, against 130 to 176 before.

### What remains

1. Ask for a small file's receipt at intervals that start well below 3 s, within the uplink's budget.
2. Profile a ground node in this fleet, and share the stores' checks ([details](store-choice.md#what-remains)).
3. Let the score use the rates that a host has achieved, or report them beside a violation.

## Run 17: no fault

| Where the time goes | full_size |
| --- | --- |
| Files with a receipt | 3272 of 3272 (319 GB) |
| Efficiency | 0.931 |
| Worst share ratio | 0.836 |
| Decoded; released | 17.3 Gbit/s; 15.1 Gbit/s |
| Small file, from submission to receipt: median; p99, s | 0.52; 2.23 |
| Last receipt, s | 155.3 |
| Limit: all stations receive at their capacity, net of loss, s | 137.9 |
| Downlinks busy until second 144 | 97.6% |
| Ground nodes waiting for a store until second 144 | 18.6% |
| Backhaul packets lost | 0.8% |
| Packets that the real network lost: all; those to ground nodes | 0.4%; 0.8% |
| Datagrams that the ground nodes' full sockets dropped | 0 |
| Hops of a packet | 7.8 |

| Of the 244 satellites with files, the last file was | Half, s | 90% | Last |
| --- | --- | --- | --- |
| Accepted | 81.3 | 98.5 | 124.4 |
| Decoded | 93.7 | 143.4 | 154.8 |
| Acknowledged | 97.6 | 144.2 | 155.3 |

| Median; p99, s | Up to 10 MB | Up to 1 GB | Larger |
| --- | --- | --- | --- |
| Submission to acceptance | 0.01; 0.09 | 0.00; 1.47 | 4.70; 27.52 |
| Submission to the first decoded byte | 0.07; 0.30 | 9.66; 121.90 | 3.56; 114.99 |
| First to last byte | 0.07; 0.69 | 2.78; 82.70 | 29.32; 133.46 |
| Last byte to the receipt | 0.33; 1.83 | 1.11; 4.94 | 2.30; 10.19 |
| Submission to the receipt | 0.52; 2.23 | 20.33; 125.88 | 70.78; 139.94 |

| Percent of the cores until second 146: mean (highest, on host) | Hosts without ground nodes | Hosts with them | CPU s for each decoded GB |
| --- | --- | --- | --- |
| (disk busy) | 2.8 (11.8, 127) | 7.1 (14.8, 27) |  |
| ground |  | 12.6 (14.1, 18) | 7.39 |
| idle | 66.3 (83.4, 109) | 31.0 (47.3, 21) |  |
| idle, waiting for a disk | 0.3 (1.2, 127) | 0.5 (1.1, 27) |  |
| launcher | 1.7 (5.1, 49) | 0.9 (1.1, 18) | 3.62 |
| minio |  | 19.1 (25.4, 8) | 11.23 |
| other programs and interrupts | 10.6 (21.5, 112) | 29.8 (34.4, 7) | 36.29 |
| postgres | 0.3 (27.2, 127) |  | 0.50 |
| satellite | 14.7 (37.2, 77) |  | 26.17 |
| station | 2.4 (12.5, 121) |  | 4.34 |
| taken by the hypervisor | 3.7 (36.0, 90) | 6.1 (29.3, 18) | 10.13 |

| The last files | Satellite | Size | Submitted, s | First byte | Last byte | Receipt |
| --- | --- | --- | --- | --- | --- | --- |
| row-371 | sat-0431 | 466 MB | 30.5 | 101.9 | 154.8 | 155.3 |
| row-207 | sat-0461 | 4.45 GB | 17.1 | 20.7 | 154.1 | 154.4 |
| row-1025 | sat-0285 | 1.97 GB | 80.2 | 127.2 | 152.6 | 153.0 |
| row-1107 | sat-0371 | 388 MB | 86.1 | 136.7 | 152.4 | 152.7 |
| row-1262 | sat-0398 | 1.77 GB | 99.1 | 129.0 | 152.3 | 152.7 |

## Run 20: with faults

| Where the time goes | full_size |
| --- | --- |
| Files with a receipt | 3272 of 3272 (295 GB) |
| Efficiency | 0.912 |
| Worst share ratio | 0.680 |
| Decoded; released | 16.7 Gbit/s; 15.6 Gbit/s |
| Small file, from submission to receipt: median; p99, s | 0.50; 2.57 |
| Last receipt, s | 145.8 |
| Limit: all stations receive at their capacity, net of loss, s | 129.4 |
| Downlinks busy until second 136 | 96.5% |
| Ground nodes waiting for a store until second 136 | 10.5% |
| Backhaul packets lost | 0.6% |
| Packets that the real network lost: all; those to ground nodes | 0.4%; 0.6% |
| Datagrams that the ground nodes' full sockets dropped | 344 |
| Hops of a packet | 6.9 |

| Of the 274 satellites with files, the last file was | Half, s | 90% | Last |
| --- | --- | --- | --- |
| Accepted | 74.8 | 98.2 | 103.5 |
| Decoded | 90.6 | 134.4 | 144.1 |
| Acknowledged | 92.5 | 135.8 | 145.8 |

| Median; p99, s | Up to 10 MB | Up to 1 GB | Larger |
| --- | --- | --- | --- |
| Submission to acceptance | 0.01; 0.11 | 0.00; 2.20 | 5.14; 14.91 |
| Submission to the first decoded byte | 0.07; 0.33 | 10.33; 107.59 | 8.40; 118.01 |
| First to last byte | 0.07; 1.10 | 3.77; 75.08 | 34.17; 113.72 |
| Last byte to the receipt | 0.32; 1.87 | 0.72; 4.55 | 1.23; 6.56 |
| Submission to the receipt | 0.50; 2.57 | 24.83; 117.17 | 59.77; 135.34 |

| Percent of the cores until second 136: mean (highest, on host) | Hosts without ground nodes | Hosts with them | CPU s for each decoded GB |
| --- | --- | --- | --- |
| (disk busy) | 3.2 (16.2, 49) | 7.2 (13.5, 24) |  |
| ground |  | 12.7 (16.2, 17) | 7.66 |
| idle | 67.3 (89.6, 51) | 33.2 (56.9, 1) |  |
| idle, waiting for a disk | 0.4 (3.9, 49) | 0.6 (1.5, 24) |  |
| launcher | 1.8 (5.0, 49) | 0.8 (0.9, 5) | 3.68 |
| minio |  | 17.2 (22.5, 5) | 10.39 |
| other programs and interrupts | 9.0 (21.5, 79) | 31.1 (81.7, 0) | 35.15 |
| postgres | 0.2 (23.2, 127) |  | 0.44 |
| satellite | 13.5 (35.7, 117) |  | 24.64 |
| station | 2.3 (11.8, 122) |  | 4.29 |
| taken by the hypervisor | 5.5 (44.2, 100) | 4.4 (9.7, 5) | 12.63 |

| The last files | Satellite | Size | Submitted, s | First byte | Last byte | Receipt |
| --- | --- | --- | --- | --- | --- | --- |
| row-392 | sat-0509 | 395 MB | 29.9 | 131.7 | 137.5 | 145.8 |
| row-449 | sat-0260 | 496 MB | 34.0 | 137.0 | 144.1 | 144.3 |
| row-760 | sat-0230 | 2.38 GB | 59.8 | 93.4 | 142.9 | 143.8 |
| row-1101 | sat-0534 | 1.18 GB | 86.7 | 111.7 | 142.9 | 143.5 |
| row-398 | sat-0535 | 398 MB | 30.4 | 110.9 | 142.2 | 142.8 |

## Run 13: no fault

| Where the time goes | full_size |
| --- | --- |
| Files with a receipt | 3272 of 3272 (272 GB) |
| Efficiency | 0.929 |
| Worst share ratio | 0.846 |
| Decoded; released | 17.3 Gbit/s; 15.0 Gbit/s |
| Small file, from submission to receipt: median; p99, s | 0.48; 1.91 |
| Last receipt, s | 143.7 |
| Limit: all stations receive at their capacity, net of loss, s | 117.2 |
| Downlinks busy until second 129 | 97.3% |
| Ground nodes waiting for a store until second 129 | 27.5% |
| Backhaul packets lost | 7.5% |
| Packets that the real network lost: all; those to ground nodes | 1.3%; 7.5% |
| Datagrams that the ground nodes' full sockets dropped | 72 |
| Hops of a packet | 6.8 |

| Of the 275 satellites with files, the last file was | Half, s | 90% | Last |
| --- | --- | --- | --- |
| Accepted | 76.1 | 98.0 | 106.8 |
| Decoded | 85.6 | 125.0 | 143.5 |
| Acknowledged | 86.6 | 128.7 | 143.7 |

| Median; p99, s | Up to 10 MB | Up to 1 GB | Larger |
| --- | --- | --- | --- |
| Submission to acceptance | 0.01; 0.11 | 0.00; 1.45 | 4.68; 9.39 |
| Submission to the first decoded byte | 0.06; 0.29 | 9.43; 103.73 | 2.69; 65.85 |
| First to last byte | 0.06; 0.57 | 2.96; 70.26 | 27.22; 95.29 |
| Last byte to the receipt | 0.31; 1.73 | 0.77; 10.95 | 2.88; 10.78 |
| Submission to the receipt | 0.48; 1.91 | 21.51; 114.39 | 48.21; 105.14 |

| Percent of the cores until second 130: mean (highest, on host) | Hosts without ground nodes | Hosts with them | CPU s for each decoded GB |
| --- | --- | --- | --- |
| (disk busy) | 2.8 (10.3, 107) | 5.8 (9.0, 0) |  |
| ground |  | 13.2 (16.6, 21) | 7.97 |
| idle | 65.0 (85.5, 37) | 34.9 (53.6, 23) |  |
| idle, waiting for a disk | 0.3 (1.2, 44) | 0.4 (0.7, 0) |  |
| launcher | 1.5 (5.1, 44) | 0.7 (1.0, 21) | 3.25 |
| minio |  | 17.0 (24.8, 17) | 10.26 |
| other programs and interrupts | 9.6 (25.2, 43) | 25.2 (30.7, 24) | 32.61 |
| postgres | 0.2 (16.9, 127) |  | 0.32 |
| satellite | 13.2 (37.7, 63) |  | 24.19 |
| station | 2.2 (9.5, 41) |  | 3.94 |
| taken by the hypervisor | 8.1 (57.3, 47) | 8.6 (29.4, 15) | 19.93 |

| The last files | Satellite | Size | Submitted, s | First byte | Last byte | Receipt |
| --- | --- | --- | --- | --- | --- | --- |
| row-385 | sat-0280 | 389 MB | 30.6 | 116.3 | 143.5 | 143.7 |
| row-315 | sat-0013 | 306 MB | 25.1 | 116.6 | 138.1 | 138.7 |
| row-569 | sat-0075 | 388 MB | 45.8 | 67.0 | 136.5 | 137.0 |
| row-807 | sat-0421 | 1.69 GB | 65.0 | 107.5 | 127.6 | 136.1 |
| row-389 | sat-0136 | 3.20 GB | 30.9 | 50.1 | 126.9 | 136.0 |

## Run 15: with faults

| Where the time goes | full_size |
| --- | --- |
| Files with a receipt | 3272 of 3272 (292 GB) |
| Efficiency | 0.915 |
| Worst share ratio | 0.929 |
| Decoded; released | 17.1 Gbit/s; 14.0 Gbit/s |
| Small file, from submission to receipt: median; p99, s | 0.51; 6.96 |
| Last receipt, s | 154.1 |
| Limit: all stations receive at their capacity, net of loss, s | 125.7 |
| Downlinks busy until second 139 | 97.5% |
| Ground nodes waiting for a store until second 139 | 49.8% |
| Backhaul packets lost | 7.8% |
| Packets that the real network lost: all; those to ground nodes | 1.3%; 7.8% |
| Datagrams that the ground nodes' full sockets dropped | 896 |
| Hops of a packet | 6.2 |

| Of the 289 satellites with files, the last file was | Half, s | 90% | Last |
| --- | --- | --- | --- |
| Accepted | 71.5 | 98.0 | 102.6 |
| Decoded | 87.2 | 134.4 | 148.1 |
| Acknowledged | 88.8 | 139.4 | 154.1 |

| Median; p99, s | Up to 10 MB | Up to 1 GB | Larger |
| --- | --- | --- | --- |
| Submission to acceptance | 0.01; 0.11 | 0.00; 1.41 | 4.49; 14.24 |
| Submission to the first decoded byte | 0.07; 0.28 | 9.23; 72.51 | 1.69; 28.64 |
| First to last byte | 0.06; 0.85 | 2.95; 67.20 | 42.77; 106.54 |
| Last byte to the receipt | 0.35; 5.27 | 0.76; 14.70 | 2.66; 30.74 |
| Submission to the receipt | 0.51; 6.96 | 22.15; 103.22 | 54.73; 134.98 |

| Percent of the cores until second 140: mean (highest, on host) | Hosts without ground nodes | Hosts with them | CPU s for each decoded GB |
| --- | --- | --- | --- |
| (disk busy) | 3.0 (17.5, 127) | 5.9 (8.3, 30) |  |
| ground |  | 13.1 (17.8, 29) | 7.94 |
| idle | 66.9 (88.6, 37) | 36.1 (55.8, 1) |  |
| idle, waiting for a disk | 0.3 (1.8, 127) | 0.4 (0.5, 13) |  |
| launcher | 1.5 (5.2, 85) | 0.7 (1.0, 21) | 3.18 |
| minio |  | 16.5 (21.7, 21) | 9.99 |
| other programs and interrupts | 8.9 (18.6, 94) | 27.1 (83.1, 0) | 32.70 |
| postgres | 0.2 (18.6, 127) |  | 0.36 |
| satellite | 12.8 (31.2, 107) |  | 23.47 |
| station | 2.2 (10.5, 126) |  | 4.05 |
| taken by the hypervisor | 7.3 (51.4, 111) | 6.0 (15.9, 14) | 17.03 |

| The last files | Satellite | Size | Submitted, s | First byte | Last byte | Receipt |
| --- | --- | --- | --- | --- | --- | --- |
| row-793 | sat-0254 | 311 MB | 61.7 | 63.1 | 138.6 | 154.1 |
| row-1179 | sat-0341 | 3.69 GB | 92.0 | 92.6 | 118.6 | 149.3 |
| row-231 | sat-0004 | 318 MB | 18.1 | 67.2 | 135.4 | 149.2 |
| row-624 | sat-0312 | 376 MB | 48.3 | 80.2 | 148.1 | 148.8 |
| row-608 | sat-0018 | 359 MB | 46.8 | 129.0 | 145.0 | 145.3 |

## Run 4: no fault

| Where the time goes | full_size |
| --- | --- |
| Files with a receipt | 3272 of 3272 (307 GB) |
| Efficiency | 0.936 |
| Worst share ratio | 0.390 |
| Decoded; released | 17.1 Gbit/s; 15.0 Gbit/s |
| Small file, from submission to receipt: median; p99, s | 0.38; 1.84 |
| Last receipt, s | 149.3 |
| Limit: all stations receive at their capacity, net of loss, s | 134.4 |
| Downlinks busy until second 141 | 97.8% |
| Ground nodes waiting for a store until second 141 | 3.6% |
| Backhaul packets lost | 6.8% |
| Packets that the real network lost | 1.6% |
| Hops of a packet | 5.6 |

| Of the 253 satellites with files, the last file was | Half, s | 90% | Last |
| --- | --- | --- | --- |
| Accepted | 74.1 | 97.1 | 102.5 |
| Decoded | 94.3 | 140.3 | 148.8 |
| Acknowledged | 96.0 | 141.3 | 149.3 |

| Median; p99, s | Up to 10 MB | Up to 1 GB | Larger |
| --- | --- | --- | --- |
| Submission to acceptance | 0.01; 0.09 | 0.00; 1.18 | 4.35; 19.44 |
| Submission to the first decoded byte | 0.06; 0.19 | 10.51; 121.36 | 1.25; 80.45 |
| First to last byte | 0.06; 0.74 | 3.36; 97.86 | 26.68; 116.54 |
| Last byte to the receipt | 0.24; 1.22 | 0.54; 2.90 | 0.73; 6.23 |
| Submission to the receipt | 0.38; 1.84 | 24.20; 127.78 | 37.13; 131.11 |

| Percent of the cores until second 142: mean (highest, on host) | Hosts without ground nodes | Hosts with them | CPU s for each decoded GB |
| --- | --- | --- | --- |
| (disk busy) | 2.9 (12.7, 57) | 4.0 (8.4, 26) |  |
| ground |  | 10.7 (14.0, 26) | 6.31 |
| idle | 67.9 (88.0, 126) | 40.9 (60.5, 6) |  |
| idle, waiting for a disk | 0.3 (1.0, 127) | 0.3 (0.4, 26) |  |
| launcher | 1.6 (4.5, 65) | 0.7 (0.9, 26) | 3.28 |
| minio |  | 17.1 (24.5, 26) | 10.11 |
| other programs and interrupts | 7.2 (16.8, 118) | 24.4 (32.5, 26) | 27.40 |
| postgres | 0.1 (12.9, 127) |  | 0.24 |
| satellite | 12.9 (32.2, 101) |  | 23.24 |
| station | 2.0 (10.5, 110) |  | 3.57 |
| taken by the hypervisor | 8.0 (49.8, 57) | 5.9 (18.4, 16) | 17.80 |

| The last files | Satellite | Size | Submitted, s | First byte | Last byte | Receipt |
| --- | --- | --- | --- | --- | --- | --- |
| row-1240 | sat-0384 | 472 MB | 96.3 | 122.6 | 148.8 | 149.3 |
| row-1029 | sat-0556 | 2.99 GB | 78.1 | 129.1 | 148.7 | 149.0 |
| row-318 | sat-0383 | 493 MB | 24.3 | 122.8 | 148.2 | 148.5 |
| row-536 | sat-0413 | 428 MB | 41.8 | 137.2 | 146.8 | 147.3 |
| row-633 | sat-0295 | 484 MB | 48.3 | 123.1 | 145.9 | 147.2 |

## The question of the runs at a higher load

What binds first when `full_size`'s link rates and arrivals double on the same 128 machines of 4 cores: the protocol, the catalog, the stores, the hosts' CPUs or their network?
One machine cannot carry 35 Gbit/s over six hops. The last runs took 82 CPU s for each decoded GB, of which 33 were the virtual network's. That predicts 360 busy cores of 512 at 35 Gbit/s,
and 156 on the ground, more than 32 ground hosts have. So the higher loads use 48 of the machines for the ground. Their arrivals end earlier, because 600 GB do not fit the disks.

**The second cluster's questions.** Do shared store checks, unlocked segment records, earlier receipt queries and planning around slow sources meet the targets on new seeds? Which of 17, 26 and 35 Gbit/s keeps promise 4?

## The runs at a higher load

Cluster J ran 62fcf8d with tracing and the earlier receipt query (change 3), and arrivals of 50 and 67 s. Those were too short for a window of 60 s at 35 Gbit/s. The disks hold arrivals of 100 s after all, so cluster K has them.
K ran 00162c7 on seeds that nobody had traced. Promises 1, 2, 3 and 5 held in every run.

| Run | Cluster | Load, Gbit/s | Seed | Efficiency | Worst share | Small p99, s | Last receipt, s; over the simulator's | Ground's CPU s/GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 21 | J | 35 | 11351 | 0.821 | No window | 4.0 | 110; 1.69 | 7.7 |
| 22 | J | 26 | 11351 | 0.872 | 0.712 | 8.0 | 106; 1.21 | 8.7 |
| 23 | K | 17 | 20483 | 0.941 | 0.897 | 1.2 | 149; 1.006 | 5.4 |
| 24 | K | 17 | 57119 | 0.945 | 0.895 | 1.1 | 129; 1.009 | 5.5 |
| 25 | K | 17 | 86243 | 0.941 | 0.775 | 1.4 | 133; 1.066 | 5.6 |
| 26, with faults | K | 17 | 57119 | 0.939 | 0.881 | 2.2 | 130; 1.017 | 5.3 |
| 27, a541ae8 | K | 17 | 20483 | 0.846 | 0.678 | 15 | 198; 1.34 | 7.6 |
| 28 | K | 26 | 39671 | 0.917 | 0.799 | 3.3 | 143; 1.07 | 5.8 |
| 29 | K | 35 | 39671 | 0.853 | 0.612 | 3.0 | 145; 1.31 | 5.4 |
| 30, a541ae8 | K | 35 | 39671 | 0.568 | 0.499 | 11 | 7 files open at 210 | 9.9 |

The simulator's references are of 0cbdb5b. The highest load at which runs kept promise 4 is 17 Gbit/s; 26 missed it by 0.001, and no load between them was run.

### What changed

The clusters and seeds differ, and changes 1, 2 and 4 ran together, so the fleet shows only their sum.

| Change | Its own evidence |
| --- | --- |
| 1. [Shared store checks, and segment records outside the lock](shared-store-checks.md) | On one machine: a fifth of the S3 requests, and 38,000 records a second instead of 600 |
| 2. State for each port, history heads and sets of ground nodes are contiguous | A profile of run 21 had a fifth of a ground node's time in walks of `std::map`. A simulation with 48 ground nodes takes 33 CPU s instead of 60, on a busy machine and with other changes between the two builds |
| 3. A small file asks for its receipt every 400 ms | In runs 17 to 19, about half of the slowest small files had waited 1.5 to 4 s after their release. A lost receipt was requested only after half of the repair timeout, which the satellite's large files had raised. Now the p99 from the last byte to the receipt is 1.0 s in run 23 |
| 4. [Planning around slow sources and links](usable-rates.md), and [small files of a backlogged tenant](hard-traffic.md) | Simulated there |
| 5. The placement also evens out the nodes' own CPU time | Only runs 21 to 30 have it, so a part of their gain can be the testbed's. Run 27 shares it |

**A wrong guess.** The profile named `subtract_known_stores`, so the heads were made contiguous first. That gained 3% of the simulation. The callers showed the rest: five components each walked a map of 88 neighbors in every step.

### What stands in the way

**The machines' network.** On cluster J, with nothing else running, all 128 machines sent UDP with `iperf3` for 5 s, in datagrams of 59,000 bytes:

| Each machine sends | Loss in percent: median | Mean | 90th percentile |
| --- | --- | --- | --- |
| 1 Gbit/s to one other | 2.9 | 10.2 | 39 |
| 2 Gbit/s to one other | 20 | 28 | 71 |
| 1 Gbit/s, divided among four | 0 | 1.1 | 0 |
| 2 Gbit/s, among four | 0 | 5.1 | 17 |
| 3 Gbit/s, among four | 3.9 | 16 | 50 |

A tenth of the pairs thus carry less than 0.6 Gbit/s, while one crosslink has 0.675 or 0.9, and the score counts all of it. The hosts whose links had the lowest estimates in runs 21 and 22, numbers 102, 104, 125 and 126, lost 24 to 65% of 1 Gbit/s in this test.
In run 21, busy crosslinks within a host were estimated at 0.95 of their capacity, and those between hosts at 0.77, with a tenth below 0.30. The virtual network also takes 33 of the 71 CPU s for each decoded GB in run 29, where the ground nodes take 5.4.
Cluster K's network was not measured.

**Run 25's share** is not the machines' doing: the hosts of that tenant's two largest files lost under 3% of their CPU time. Its backlogs lasted seconds, and its share was often all that one satellite's four links carry.
It got 0.65 to 0.85 of that in most intervals of 5 s. This resembles the known issue of short backlogs, but was not traced further.

**A hop** costs 3.2 CPU s/GB at 17 Gbit/s and 2.5 at 35, against 2.9 and 2.6 for a541ae8 with polls of 5 ms. In a satellite host's profile, no function has over 7% of the nodes' time; [the cost is mostly per step](simulated-processors.md).

## Run 23: no fault

| Where the time goes | full_size |
| --- | --- |
| Files with a receipt | 3272 of 3272 (310 GB) |
| Efficiency | 0.941 |
| Worst share ratio | 0.897 |
| Decoded; released | 17.1 Gbit/s; 15.5 Gbit/s |
| Small file, from submission to receipt: median; p99, s | 0.38; 1.19 |
| Last receipt, s | 149.1 |
| Limit: all stations receive at their capacity, net of loss, s | 135.8 |
| Downlinks busy until second 134 | 98.8% |
| Ground nodes waiting for a store until second 134 | 6.0% |
| Backhaul packets lost | 0.7% |
| Packets that the real network lost: all; those to ground nodes | 0.3%; 0.7% |
| Datagrams that the ground nodes' full sockets dropped | 0 |
| Hops of a packet | 7.2 |

| Of the 263 satellites with files, the last file was | Half, s | 90% | Last |
| --- | --- | --- | --- |
| Accepted | 78.8 | 98.4 | 100.8 |
| Decoded | 89.5 | 132.4 | 148.8 |
| Acknowledged | 90.6 | 133.7 | 149.1 |

| Median; p99, s | Up to 10 MB | Up to 1 GB | Larger |
| --- | --- | --- | --- |
| Submission to acceptance | 0.01; 0.09 | 0.00; 1.17 | 4.12; 13.69 |
| Submission to the first decoded byte | 0.06; 0.18 | 9.65; 80.86 | 12.49; 93.04 |
| First to last byte | 0.06; 0.38 | 2.63; 64.54 | 41.86; 118.40 |
| Last byte to the receipt | 0.23; 0.96 | 0.57; 2.62 | 1.04; 19.10 |
| Submission to the receipt | 0.38; 1.19 | 21.01; 93.98 | 72.37; 132.82 |

| Percent of the cores until second 134: mean (highest, on host) | Hosts without ground nodes | Hosts with them | CPU s for each decoded GB |
| --- | --- | --- | --- |
| (disk busy) | 2.5 (9.6, 70) | 4.2 (8.5, 11) |  |
| ground |  | 9.2 (13.0, 30) | 5.40 |
| idle | 70.6 (88.5, 111) | 44.1 (63.6, 2) |  |
| idle, waiting for a disk | 0.3 (1.2, 70) | 0.4 (0.8, 0) |  |
| launcher | 1.5 (5.5, 60) | 0.7 (0.9, 11) | 3.15 |
| minio |  | 15.4 (21.6, 13) | 9.06 |
| other programs and interrupts | 9.2 (24.3, 66) | 26.5 (32.0, 20) | 31.96 |
| postgres | 0.2 (21.4, 127) |  | 0.40 |
| satellite | 12.9 (26.9, 119) |  | 22.97 |
| station | 1.9 (8.1, 71) |  | 3.46 |
| taken by the hypervisor | 3.3 (38.5, 125) | 3.7 (40.6, 11) | 8.08 |

| The last files | Satellite | Size | Submitted, s | First byte | Last byte | Receipt |
| --- | --- | --- | --- | --- | --- | --- |
| row-263 | sat-0296 | 3.30 GB | 21.4 | 90.1 | 148.8 | 149.1 |
| row-605 | sat-0384 | 1.39 GB | 46.1 | 97.2 | 148.2 | 148.4 |
| row-694 | sat-0585 | 3.50 GB | 52.4 | 68.2 | 147.6 | 148.2 |
| row-531 | sat-0385 | 1.95 GB | 40.2 | 104.8 | 146.9 | 148.2 |
| row-849 | sat-0528 | 4.14 GB | 65.9 | 69.6 | 145.8 | 147.0 |

## Run 26: with faults

| Where the time goes | full_size |
| --- | --- |
| Files with a receipt | 3272 of 3272 (277 GB) |
| Efficiency | 0.939 |
| Worst share ratio | 0.881 |
| Decoded; released | 17.5 Gbit/s; 15.4 Gbit/s |
| Small file, from submission to receipt: median; p99, s | 0.42; 2.22 |
| Last receipt, s | 129.8 |
| Limit: all stations receive at their capacity, net of loss, s | 119.1 |
| Downlinks busy until second 124 | 98.3% |
| Ground nodes waiting for a store until second 124 | 3.6% |
| Backhaul packets lost | 1.2% |
| Packets that the real network lost: all; those to ground nodes | 0.4%; 1.2% |
| Datagrams that the ground nodes' full sockets dropped | 0 |
| Hops of a packet | 6.7 |

| Of the 278 satellites with files, the last file was | Half, s | 90% | Last |
| --- | --- | --- | --- |
| Accepted | 75.4 | 97.8 | 100.5 |
| Decoded | 83.5 | 121.0 | 129.6 |
| Acknowledged | 84.0 | 123.5 | 129.8 |

| Median; p99, s | Up to 10 MB | Up to 1 GB | Larger |
| --- | --- | --- | --- |
| Submission to acceptance | 0.01; 0.09 | 0.00; 1.51 | 4.28; 12.39 |
| Submission to the first decoded byte | 0.06; 0.21 | 9.34; 65.83 | 3.15; 89.13 |
| First to last byte | 0.07; 0.58 | 2.59; 54.72 | 34.83; 116.19 |
| Last byte to the receipt | 0.26; 1.52 | 0.57; 3.54 | 1.00; 2.33 |
| Submission to the receipt | 0.42; 2.22 | 20.08; 81.51 | 47.76; 120.25 |

| Percent of the cores until second 124: mean (highest, on host) | Hosts without ground nodes | Hosts with them | CPU s for each decoded GB |
| --- | --- | --- | --- |
| (disk busy) | 2.9 (11.6, 48) | 5.1 (8.0, 0) |  |
| ground |  | 9.2 (11.8, 26) | 5.34 |
| idle | 69.9 (88.2, 49) | 43.4 (58.6, 23) |  |
| idle, waiting for a disk | 0.3 (1.4, 48) | 0.5 (0.6, 15) |  |
| launcher | 1.6 (5.4, 66) | 0.6 (0.8, 27) | 3.10 |
| minio |  | 13.8 (20.8, 11) | 8.01 |
| other programs and interrupts | 8.7 (22.0, 66) | 28.0 (81.6, 0) | 31.61 |
| postgres | 0.2 (21.8, 127) |  | 0.40 |
| satellite | 12.7 (30.5, 66) |  | 22.24 |
| station | 2.0 (7.5, 38) |  | 3.46 |
| taken by the hypervisor | 4.6 (48.1, 65) | 4.5 (32.3, 27) | 10.66 |

| The last files | Satellite | Size | Submitted, s | First byte | Last byte | Receipt |
| --- | --- | --- | --- | --- | --- | --- |
| row-924 | sat-0507 | 1.06 GB | 73.0 | 106.9 | 129.6 | 129.8 |
| row-375 | sat-0227 | 1.01 GB | 30.8 | 119.9 | 129.5 | 129.7 |
| row-1083 | sat-0511 | 3.17 GB | 84.7 | 88.0 | 127.3 | 129.1 |
| row-866 | sat-0342 | 1.29 GB | 68.8 | 116.4 | 127.7 | 129.0 |
| row-162 | sat-0164 | 444 MB | 12.7 | 58.6 | 127.4 | 128.9 |

## Run 28: 26 Gbit/s

| Where the time goes | full_size_26g |
| --- | --- |
| Files with a receipt | 3908 of 3908 (428 GB) |
| Efficiency | 0.917 |
| Worst share ratio | 0.799 |
| Decoded; released | 25.3 Gbit/s; 22.7 Gbit/s |
| Small file, from submission to receipt: median; p99, s | 0.54; 3.26 |
| Last receipt, s | 142.7 |
| Limit: all stations receive at their capacity, net of loss, s | 124.3 |
| Downlinks busy until second 129 | 95.6% |
| Ground nodes waiting for a store until second 129 | 14.1% |
| Backhaul packets lost | 1.4% |
| Packets that the real network lost: all; those to ground nodes | 1.0%; 1.4% |
| Datagrams that the ground nodes' full sockets dropped | 0 |
| Hops of a packet | 6.9 |

| Of the 329 satellites with files, the last file was | Half, s | 90% | Last |
| --- | --- | --- | --- |
| Accepted | 77.7 | 98.6 | 136.1 |
| Decoded | 87.7 | 128.7 | 141.3 |
| Acknowledged | 88.4 | 129.3 | 142.7 |

| Median; p99, s | Up to 10 MB | Up to 1 GB | Larger |
| --- | --- | --- | --- |
| Submission to acceptance | 0.02; 0.11 | 0.00; 2.08 | 8.08; 39.28 |
| Submission to the first decoded byte | 0.08; 0.28 | 4.36; 103.10 | 0.84; 103.60 |
| First to last byte | 0.06; 0.56 | 3.12; 70.93 | 23.09; 96.90 |
| Last byte to the receipt | 0.34; 3.01 | 1.28; 5.56 | 1.58; 7.84 |
| Submission to the receipt | 0.54; 3.26 | 16.35; 109.44 | 33.10; 127.83 |

| Percent of the cores until second 130: mean (highest, on host) | Hosts without ground nodes | Hosts with them | CPU s for each decoded GB |
| --- | --- | --- | --- |
| (disk busy) | 4.2 (15.5, 66) | 4.4 (9.7, 14) |  |
| ground |  | 9.5 (12.6, 33) | 5.80 |
| idle | 52.7 (79.7, 49) | 45.5 (62.0, 43) |  |
| idle, waiting for a disk | 0.4 (0.8, 66) | 0.4 (0.8, 0) |  |
| launcher | 2.6 (6.0, 100) | 0.6 (0.9, 14) | 3.09 |
| minio |  | 14.6 (23.4, 3) | 8.89 |
| other programs and interrupts | 17.1 (29.7, 66) | 26.0 (32.6, 3) | 33.28 |
| postgres | 0.4 (34.2, 127) |  | 0.44 |
| satellite | 19.1 (39.5, 51) |  | 19.50 |
| station | 3.1 (13.8, 82) |  | 3.13 |
| taken by the hypervisor | 4.6 (52.7, 125) | 3.4 (17.1, 14) | 6.79 |

| The last files | Satellite | Size | Submitted, s | First byte | Last byte | Receipt |
| --- | --- | --- | --- | --- | --- | --- |
| row-1206 | sat-0160 | 2.82 GB | 62.7 | 73.4 | 138.2 | 142.7 |
| row-901 | sat-0097 | 4.00 GB | 47.9 | 63.6 | 139.5 | 141.6 |
| row-1667 | sat-0068 | 1.91 GB | 87.0 | 120.6 | 141.3 | 141.5 |
| row-1601 | sat-0387 | 3.81 GB | 83.8 | 107.6 | 138.0 | 140.6 |
| row-1683 | sat-0304 | 1.33 GB | 88.2 | 102.0 | 139.1 | 140.2 |

## Run 29: 35 Gbit/s

| Where the time goes | full_size_35g |
| --- | --- |
| Files with a receipt | 4544 of 4544 (469 GB) |
| Efficiency | 0.853 |
| Worst share ratio | 0.612 |
| Decoded; released | 31.3 Gbit/s; 28.8 Gbit/s |
| Small file, from submission to receipt: median; p99, s | 0.71; 3.02 |
| Last receipt, s | 144.9 |
| Limit: all stations receive at their capacity, net of loss, s | 102.2 |
| Downlinks busy until second 110 | 90.2% |
| Ground nodes waiting for a store until second 110 | 14.6% |
| Backhaul packets lost | 2.5% |
| Packets that the real network lost: all; those to ground nodes | 2.3%; 2.5% |
| Datagrams that the ground nodes' full sockets dropped | 0 |
| Hops of a packet | 7.1 |

| Of the 411 satellites with files, the last file was | Half, s | 90% | Last |
| --- | --- | --- | --- |
| Accepted | 74.0 | 98.4 | 110.4 |
| Decoded | 77.1 | 107.4 | 142.1 |
| Acknowledged | 78.6 | 109.9 | 144.9 |

| Median; p99, s | Up to 10 MB | Up to 1 GB | Larger |
| --- | --- | --- | --- |
| Submission to acceptance | 0.02; 0.13 | 0.00; 2.79 | 8.35; 27.08 |
| Submission to the first decoded byte | 0.10; 0.43 | 2.67; 64.36 | 0.92; 84.82 |
| First to last byte | 0.09; 1.67 | 4.02; 45.03 | 19.88; 109.29 |
| Last byte to the receipt | 0.42; 2.21 | 1.67; 4.74 | 2.86; 19.61 |
| Submission to the receipt | 0.71; 3.02 | 12.17; 80.77 | 26.53; 120.08 |

| Percent of the cores until second 110: mean (highest, on host) | Hosts without ground nodes | Hosts with them | CPU s for each decoded GB |
| --- | --- | --- | --- |
| (disk busy) | 5.6 (14.0, 109) | 5.8 (11.5, 0) |  |
| ground |  | 11.2 (15.0, 14) | 5.41 |
| idle | 43.0 (65.2, 49) | 35.5 (59.1, 24) |  |
| idle, waiting for a disk | 0.4 (1.4, 69) | 0.4 (0.9, 0) |  |
| launcher | 3.3 (7.9, 73) | 0.7 (1.0, 14) | 3.01 |
| minio |  | 17.4 (25.7, 0) | 8.45 |
| other programs and interrupts | 22.9 (36.0, 66) | 29.9 (35.6, 46) | 33.16 |
| postgres | 0.4 (34.3, 127) |  | 0.35 |
| satellite | 22.0 (35.6, 103) |  | 17.97 |
| station | 3.3 (15.9, 70) |  | 2.69 |
| taken by the hypervisor | 4.7 (21.4, 65) | 5.0 (27.9, 26) | 6.22 |

| The last files | Satellite | Size | Submitted, s | First byte | Last byte | Receipt |
| --- | --- | --- | --- | --- | --- | --- |
| row-1375 | sat-0072 | 4.95 GB | 54.1 | 120.0 | 142.1 | 144.9 |
| row-1894 | sat-0099 | 4.76 GB | 74.4 | 113.5 | 135.1 | 135.5 |
| row-1940 | sat-0186 | 4.45 GB | 76.1 | 77.5 | 128.8 | 129.4 |
| row-435 | sat-0398 | 4.88 GB | 16.8 | 24.1 | 120.1 | 127.4 |
| row-1648 | sat-0186 | 272 MB | 64.3 | 89.8 | 126.7 | 126.9 |
