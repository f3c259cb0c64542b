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

### What remains

1. Three seeds with default settings, once the catalog is the default. A run costs 40 core-hours, and starting a cluster 15 to 22.
2. Before those runs, replace hosts whose hypervisor takes over a third of their time, or report them as above.
3. End a run when its last file is verified, which saves a quarter of the cost.

## Run 3: a541ae8

| Where the time goes | full_size |
| --- | --- |
| Files with a receipt | 3272 of 3272 (307 GB) |
| Efficiency | 0.799 |
| Worst share ratio | 0.616 |
| Decoded; released | 14.6 Gbit/s; 12.3 Gbit/s |
| Small file, from submission to receipt: median; p99, s | 0.80; 29.30 |
| Last receipt, s | 199.8 |
| Limit: all stations receive at their capacity, net of loss, s | 134.4 |
| Downlinks busy until second 171 | 80.7% |
| Ground nodes waiting for a store until second 171 | 49.4% |
| Backhaul packets lost | 12.1% |
| Packets that the real network lost | 2.5% |
| Hops of a packet | 5.3 |

| Of the 253 satellites with files, the last file was | Half, s | 90% | Last |
| --- | --- | --- | --- |
| Accepted | 73.9 | 96.9 | 101.8 |
| Decoded | 108.4 | 167.0 | 195.7 |
| Acknowledged | 114.2 | 170.7 | 199.8 |

| Median; p99, s | Up to 10 MB | Up to 1 GB | Larger |
| --- | --- | --- | --- |
| Submission to acceptance | 0.01; 0.09 | 0.00; 1.00 | 4.28; 21.19 |
| Submission to the first decoded byte | 0.09; 0.37 | 10.81; 146.44 | 6.10; 119.21 |
| First to last byte | 0.10; 5.44 | 5.21; 121.61 | 37.74; 135.11 |
| Last byte to the receipt | 0.55; 25.74 | 0.81; 23.52 | 4.78; 52.41 |
| Submission to the receipt | 0.80; 29.30 | 31.12; 155.93 | 69.39; 172.03 |

| Percent of the cores until second 172: mean (highest, on host) | Hosts without ground nodes | Hosts with them | CPU s for each decoded GB |
| --- | --- | --- | --- |
| (disk busy) | 2.8 (9.1, 87) | 5.0 (10.3, 31) |  |
| ground |  | 10.7 (15.3, 26) | 7.90 |
| idle | 71.5 (98.8, 127) | 37.8 (55.2, 12) |  |
| idle, waiting for a disk | 0.3 (1.1, 65) | 0.4 (0.8, 8) |  |
| launcher | 1.4 (3.8, 86) | 0.7 (0.9, 26) | 3.60 |
| minio |  | 22.1 (29.3, 31) | 16.26 |
| other programs and interrupts | 10.2 (19.3, 110) | 22.4 (30.2, 18) | 39.03 |
| satellite | 8.1 (25.8, 87) |  | 18.05 |
| station | 1.3 (6.9, 110) |  | 2.83 |
| taken by the hypervisor | 7.2 (46.7, 42) | 6.1 (30.1, 8) | 20.62 |

| The last files | Satellite | Size | Submitted, s | First byte | Last byte | Receipt |
| --- | --- | --- | --- | --- | --- | --- |
| row-858 | sat-0241 | 4.73 GB | 65.9 | 143.0 | 195.7 | 199.8 |
| row-1195 | sat-0359 | 448 MB | 92.0 | 160.6 | 169.2 | 190.1 |
| row-1029 | sat-0556 | 2.99 GB | 78.1 | 153.6 | 185.7 | 186.5 |
| row-895 | sat-0525 | 2.54 GB | 69.5 | 163.1 | 181.7 | 182.8 |
| row-318 | sat-0383 | 493 MB | 24.3 | 149.5 | 171.8 | 180.2 |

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

## Run 5: with faults

| Where the time goes | full_size |
| --- | --- |
| Files with a receipt | 3272 of 3272 (307 GB) |
| Efficiency | 0.930 |
| Worst share ratio | 0.801 |
| Decoded; released | 16.9 Gbit/s; 14.7 Gbit/s |
| Small file, from submission to receipt: median; p99, s | 0.39; 1.87 |
| Last receipt, s | 160.5 |
| Limit: all stations receive at their capacity, net of loss, s | 134.9 |
| Downlinks busy until second 144 | 96.9% |
| Ground nodes waiting for a store until second 144 | 10.9% |
| Backhaul packets lost | 8.0% |
| Packets that the real network lost | 1.6% |
| Hops of a packet | 5.6 |

| Of the 253 satellites with files, the last file was | Half, s | 90% | Last |
| --- | --- | --- | --- |
| Accepted | 74.1 | 97.1 | 104.6 |
| Decoded | 96.2 | 142.9 | 158.4 |
| Acknowledged | 97.2 | 144.4 | 160.5 |

| Median; p99, s | Up to 10 MB | Up to 1 GB | Larger |
| --- | --- | --- | --- |
| Submission to acceptance | 0.01; 0.11 | 0.00; 1.22 | 4.95; 19.56 |
| Submission to the first decoded byte | 0.06; 0.21 | 10.26; 123.73 | 1.20; 81.50 |
| First to last byte | 0.06; 0.66 | 3.53; 98.48 | 28.67; 120.22 |
| Last byte to the receipt | 0.25; 1.42 | 0.55; 3.31 | 1.12; 20.52 |
| Submission to the receipt | 0.39; 1.87 | 24.80; 128.96 | 42.82; 133.26 |

| Percent of the cores until second 146: mean (highest, on host) | Hosts without ground nodes | Hosts with them | CPU s for each decoded GB |
| --- | --- | --- | --- |
| (disk busy) | 2.9 (15.4, 72) | 4.6 (8.1, 26) |  |
| ground |  | 10.9 (15.4, 26) | 6.56 |
| idle | 68.6 (89.9, 126) | 39.3 (59.5, 6) |  |
| idle, waiting for a disk | 0.3 (1.0, 127) | 0.4 (0.5, 8) |  |
| launcher | 1.5 (5.1, 65) | 0.7 (1.1, 26) | 3.23 |
| minio |  | 16.4 (22.4, 23) | 9.86 |
| other programs and interrupts | 7.3 (17.8, 101) | 26.0 (82.1, 0) | 28.96 |
| postgres | 0.1 (13.1, 127) |  | 0.25 |
| satellite | 12.8 (36.7, 101) |  | 23.32 |
| station | 2.0 (9.5, 110) |  | 3.60 |
| taken by the hypervisor | 7.3 (45.8, 61) | 6.3 (21.6, 22) | 17.12 |

| The last files | Satellite | Size | Submitted, s | First byte | Last byte | Receipt |
| --- | --- | --- | --- | --- | --- | --- |
| row-355 | sat-0236 | 343 MB | 27.3 | 30.6 | 158.4 | 160.5 |
| row-555 | sat-0325 | 475 MB | 43.0 | 140.1 | 152.7 | 153.1 |
| row-1266 | sat-0296 | 411 MB | 99.2 | 141.2 | 149.0 | 149.5 |
| row-1240 | sat-0384 | 472 MB | 96.3 | 124.7 | 147.4 | 149.1 |
| row-633 | sat-0295 | 484 MB | 48.3 | 124.0 | 148.2 | 148.7 |

## Run 1: before the last two changes

| Where the time goes | full_size |
| --- | --- |
| Files with a receipt | 3272 of 3272 (320 GB) |
| Efficiency | 0.908 |
| Worst share ratio | 0.690 |
| Decoded; released | 16.8 Gbit/s; 13.3 Gbit/s |
| Small file, from submission to receipt: median; p99, s | 0.64; 2.73 |
| Last receipt, s | 178.8 |
| Limit: all stations receive at their capacity, net of loss, s | 138.7 |
| Downlinks busy until second 153 | 95.6% |
| Ground nodes waiting for a store until second 153 | 33.7% |
| Backhaul packets lost | 4.5% |
| Packets that the real network lost | 1.6% |
| Hops of a packet | 7.5 |

| Of the 270 satellites with files, the last file was | Half, s | 90% | Last |
| --- | --- | --- | --- |
| Accepted | 79.2 | 98.2 | 104.7 |
| Decoded | 94.7 | 150.2 | 161.9 |
| Acknowledged | 97.5 | 153.3 | 178.8 |

| Median; p99, s | Up to 10 MB | Up to 1 GB | Larger |
| --- | --- | --- | --- |
| Submission to acceptance | 0.01; 0.15 | 0.00; 1.92 | 5.16; 19.10 |
| Submission to the first decoded byte | 0.10; 0.36 | 10.06; 131.47 | 1.89; 117.28 |
| First to last byte | 0.10; 0.93 | 4.27; 101.62 | 35.53; 124.74 |
| Last byte to the receipt | 0.40; 1.69 | 0.86; 6.64 | 3.01; 60.49 |
| Submission to the receipt | 0.64; 2.73 | 23.54; 138.45 | 51.75; 157.81 |

| Percent of the cores until second 154: mean (highest, on host) | Hosts without ground nodes | Hosts with them | CPU s for each decoded GB |
| --- | --- | --- | --- |
| (disk busy) | 3.8 (14.2, 127) | 7.3 (52.1, 18) |  |
| ground |  | 10.7 (13.4, 9) | 6.52 |
| idle | 57.6 (87.3, 124) | 33.0 (51.8, 27) |  |
| idle, waiting for a disk | 0.4 (1.5, 127) | 1.0 (19.5, 18) |  |
| launcher | 1.7 (4.3, 68) | 0.8 (1.0, 2) | 3.56 |
| minio |  | 17.4 (21.3, 19) | 10.54 |
| other programs and interrupts | 12.0 (21.6, 52) | 23.7 (31.9, 9) | 36.48 |
| postgres | 0.2 (17.7, 127) |  | 0.34 |
| satellite | 12.1 (31.0, 118) |  | 22.20 |
| station | 1.7 (9.1, 107) |  | 3.04 |
| taken by the hypervisor | 14.5 (52.2, 125) | 13.4 (38.4, 29) | 34.80 |

| The last files | Satellite | Size | Submitted, s | First byte | Last byte | Receipt |
| --- | --- | --- | --- | --- | --- | --- |
| row-1170 | sat-0563 | 2.17 GB | 90.9 | 91.5 | 118.3 | 178.8 |
| row-949 | sat-0080 | 216 MB | 74.6 | 75.9 | 80.5 | 178.0 |
| row-851 | sat-0199 | 322 MB | 67.7 | 70.6 | 89.7 | 177.2 |
| row-1520 | sat-0533 | 40.0 MB | 0.0 | 3.1 | 99.8 | 173.9 |
| row-1044 | sat-0201 | 252 MB | 81.3 | 81.7 | 84.1 | 171.7 |

## The questions after the catalog became the default

End-to-end encryption, packets in runs, links between ground nodes and the order across satellites have all changed the path since run 5.

1. Do default settings reach the four targets on new seeds, with and without faults?
2. What does a hop cost with short handoffs and real wake-ups, and what does encryption add at both ends?
3. Is the backhauls' loss the real network's?
