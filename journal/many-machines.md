# Many machines

## The question

Does the fleet hold its real load (`steady` at 17 Gbit/s, plus a burst of 2,000 open transfers) with every promise kept,
on separate machines and disks, while a machine that holds satellites loses power and another is cut off?

One 32-core machine cannot answer it. `steady` keeps up there at a fraction of its rate (a quarter when I asked; see one-machine.md),
and killing a process on it loses no unsynced write.

## The network's ceiling

Sixteen 8-core virtual machines, joined by user-space tunnels. One UDP sender with GSO, 3 s, four pairs for each size:

| Datagram | Received, Gbit/s |
| --- | --- |
| 1,472 bytes | 0.30, 0.38, 0.44, 0.49 |
| 8,960 bytes | 0.34, 0.60, 1.39, 1.57 |

A byte makes about ten hops, then the backhaul, the store's upload and the check's download. I estimate that it crosses
between machines six or seven times, so 17 Gbit/s needs over 100 Gbit/s of a network that offers about 15. One 2.5 Gbit/s
crosslink alone exceeds a machine's ceiling, so more machines cannot reach scale 1. The ceiling is near scale 0.1.

## Runs

`steady`, seed 11, 62 s, MTU 9000, 8 ground nodes, and 2,000 more files of 11-20 MB (before scaling) at second 10. The
store is one MinIO deployment over eight of the machines.

| Scale | Faults | Result |
| --- | --- | --- |
| 0.12 | none | 327 of 2,803 files released |
| 0.05 | both | 393 of 2,803 files released |
| 0.05, after the fix below | both | 2,803 of 2,803 acknowledged, no violation, 955 Mbit/s, medium p99 26 s |

The faults: one machine lost power, with its unsynced writes, from second 20 to 30; another was partitioned from second
35 to 45. Together they held 96 nodes. No tenant had a 60 s backlog, so promise 4 was not tested.

The first two runs looked like a slow network, but the largest released file had 391 kB. The emulator scaled the segment
size, and S3 refuses to complete an upload with parts under 5 MiB. The loopback test ran at scale 1 and missed it. No
file was lost or acknowledged wrongly. Segments now stay unscaled with S3, and a node refuses the setting.

Scale 0.12 was not repeated after the fix. The question remains open at the real byte rate.

# The real rate, with packed datagrams

The conclusion above was wrong: with 59,000-byte datagrams, 1357db8 decoded 13.3 Gbit/s on 64 machines of 8 cores, with 22% real
loss, once its nodes were placed by traffic. 16 machines gave 2.2 Gbit/s, with the placement by links.

**Question, written before the runs.** Does the fleet release 17 Gbit/s for 150 s with a backlog of 2,000 files, and keep the five
promises while one machine loses power and another is cut off? One 32-core machine runs out of memory at half that rate.
At 0.21 Gbit/s a machine, the prediction is that 82 machines suffice, so the run uses 96.

## Result

The prediction was wrong: 696f21d decoded 14.5 Gbit/s and released 11.9, with a share ratio of 0.32. Real loss was 6% instead of 22%, but more machines and congestion control
changed together. The busiest host still carries 2.1 times the mean after placement. 133 of 3,908 files were open after a drain of 40 s.
A first run gave no score, because eight hosts' records were missing when the machines were released.

**The checker reported five violations of promise 1,** rows 115, 1050, 1075, 1106 and 1567. All have 3.2 to 4.6 GB, were acknowledged between
154 and 165 s, and have no observed release. The likely cause is `run_host.sh`, which stopped each MinIO 5 s after its own launcher, while
other hosts still downloaded those files. That also fits promise 2 being "not tested". It is not confirmed: the stores and those hosts' output were not
kept. The script now leaves MinIO running. Repeat the run before relying on promise 1 for striped files on S3.

# Ground nodes on machines of their own

**Questions.** Do promises 1 and 2 hold when every store stays up for the check? Does the fleet reach 17 Gbit/s when the
48 ground nodes, with their stores and checkers, no longer share machines with the satellites? That takes 48 + 96 machines.

`steady_backlog`, seed 44, commit 70699b6, with a power loss at 30 s and a partition at 50 s.

| Run | Decoded in 150 s, Gbit/s | Released | Share ratio | Promises 1, 2, 3, 5 |
| --- | --- | --- | --- | --- |
| 1: my script lost the records; summed from the launchers' output | 16.5 | unknown | unknown | not checked |
| 2 | 16.4 | 14.9 | 0.32 | kept, on 3,871 acknowledgements |

The five reports of the earlier run did not recur, which fits their explanation.

## The machines' network is the limit

The links that sent over 100 Mbit/s in a 5 s interval, from second 10 to 150:

| Link | Intervals | Estimated over emulated capacity: 10th percentile, median |
| --- | --- | --- |
| Crosslink within a machine | 4,958 | 0.95, 0.96 |
| Crosslink between machines | 4,641 | 0.12, 0.53 |
| Downlink within a machine | 860 | 0.95, 0.96 |

The same code on the same machines finds the whole capacity until a packet crosses the tunnel. The median machine used 46% of its cores, and the busiest 72%.
So every second loaded crosslink is a hidden bottleneck of half its rate or less, and the score's bound of 37 Gbit/s does not exist.
I did not score against measured capacities: the nodes' own estimates are not an independent measurement.

## What is left

- **The backhaul lost 20% of its packets,** and the crosslinks 4%. A station sends each segment to one of 48 ground nodes, so a backhaul link is idle
  most of the time and then carries a burst at the downlink's rate. My guess is that a burst ends before the congestion controller has reacted. Not traced.
- 34 files of 165 MB to 4.8 GB were open after a drain of 60 s.
- Three `store_down` events, against 75 with 1357db8. All came in the last 10 s. One followed PUTs that timed out, and in two the probe's conditional PUT got HTTP 412.

## Repeated on bf99c57

With the backhaul's new loss bound and larger socket buffers, the same scenario released 15.5 Gbit/s and left 13 files open, with a share ratio of 0.39.
No node logged `store_down`. The backhaul still lost 20%, so neither change reached that cause. Single runs; the differences may be noise.

| Machines | Commit | Decoded, Gbit/s |
| --- | --- | --- |
| 16 | 1357db8, scale 0.25 | 2.2 |
| 64 | 1357db8 | 13.3 |
| 96 | 696f21d | 14.5 |
| 144 | bf99c57 | 16.3 |

# With the real queues visible

**Question.** The backhaul's loss comes from [a different bottleneck for each pair of machines](congestion-control.md#ground-nodes-behind-different-bottlenecks), whose
queue the emulator hides. Does the fleet reach 17 Gbit/s when nodes see those queues, and stations keep separate windows?

No. ba2b2f2 ran `steady_backlog` with seed 48 and the same two faults. The ground machines had 5 cores.

| | bf99c57, seed 44 | ba2b2f2 |
| --- | --- | --- |
| Decoded, Gbit/s | 16.3 | 9.2: 16 at first, and under 8 in the last 30 s |
| Real loss | 4.5% to satellites, 20% to ground nodes | 0.24% of all packets |
| Share ratio; files left | 0.39; 13 | 0.16; 490 |
| Promises 1, 2, 3 and 5 | Kept | Kept, on 3,425 releases |

`measure_network.py` gave the pairs 463, 581 and 1,647 Mbit/s as the 10th, 50th and 90th percentiles. The nodes estimated far less for the crosslinks between them:

| The link sends | Estimate, Mbit/s: 10th, 50th and 90th percentile |
| --- | --- |
| Under 2 Mbit/s | 54, 177, 460 |
| Over 100 Mbit/s | 159, 354, 777 |

My reading is that a jittery sample lowers an estimate, the rounds then avoid the link, and an idle link gets no new sample. `RealPath` exaggerates that, because it
spreads any delay of a datagram over its packets, and the longer samples slow the recovery. But **the estimator has no way to correct an idle link's
underestimate,** and a real path with jitter can cause one too. The three changes were removed. The run was not repeated, so it does not exclude that
other changes since bf99c57 contributed.

The probe started late and covered 512 of 778 directed pairs. Scoring against those rates changed neither the bound of 37 Gbit/s nor the share ratio:
it limits neither the backhauls nor a machine's total, so it does not show that the network explains the miss.
