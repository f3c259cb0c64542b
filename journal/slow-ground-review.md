# A review of slow stores, slow ground nodes and dialing

This is an independent check of [the store queues](slow-stores.md) and [the backhaul](backhaul.md). Unless noted, each trial ran once, on real processes
on a shared machine, with stores in memory. A preloaded library delayed the syncs. The trials of the queue, of joining and of the upgrade compared each released file with its original.
None lost, damaged or repeated a file.

## Faults that were fixed

| Fault | Cause | Test |
| --- | --- | --- |
| A station with a region closed its only session every second | Its seed was another name of the node. With a local session, the seeds' ports were freed, and the seed then won the port again | `test_backhaul_seeds.py` |
| A ground node on `0.0.0.0` reported a cloned key | It dialed a seed that was another address of its own host | The same |
| A silent name server delayed a numeric seed by 20 s, and a stop by 8 s | One thread looked up all names in turn, and the stop joined it | The same |
| A station with `seeds = []` passed the check | No check | The same |
| After the removal of `scratch/`, the queue stayed off until a restart | The directory was created only once | `RemovedScratchDirectoryIsCreatedAgain` |
| An unusable scratch disk raised no fault, and no log named the error | Only a counter | `FaultNamesTheErrorOfAnUnusableScratchDirectory` |
| A healthy node was reported as slow, and avoided for up to 30 s (simulated, with syncs of 0.2 s) | The job of a file's last write also commits it. That took 8.4 s beside the other nodes' writes of 0.6 s. | `CommitOfALargeFileIsNoFaultOfItsNode` |
| The same with syncs of 0.5 s, in three of three real runs | I had guessed wrongly that the commit was the whole cause. See [compound writes](slow-ground-nodes.md#compound-writes) | `FirstAndLastWritesThatOverlapAreNoFaultOfTheirNode` |

## Faults that remain

**A store that is slow for all nodes can cause a bypass.** A node with two large files withholds credit before the others do. After 4 s the station treats it as failed, so
the queries about its decoded segments reach another node, and the source sends them again. Two of seven real runs resent about a third of 790 MB, and took 50 s and 59 s, against 41 to 47 s for 0.3.0.
I tried to suppress the bypass while the other nodes' writes were as slow. In four simulated fleets with syncs of 1.5 s, that cut the repairs by 46 to 86%, but two of them finished later
(113 s for 99 s, and 178 s for 154 s). It was not kept. The cause is that a bypass moves the queries, and not only the data.

Leaving the queries with the bypassed node is no fix either. Each cell is the last receipt in seconds, and the repairs as a part of the original symbols, in the test's fleet
with seeds 1 to 4 and zero to three further files of 50 MB:

| Variant | 1 | 2 | 3 | 4 | `StartedStreamsOfASlowReceiverDoNotBlockTheStation` |
| --- | --- | --- | --- | --- | --- |
| A bypass moves data and queries (kept) | 88, 27% | 127, 16% | 134, 25% | 132, 20% | Passes |
| It moves only data | 136, 6% | 130, 5% | 145, 5% | 293, 12% | Fails: 33 s, for a limit of 26 |
| No bypass | 140, 0% | 94, 0% | 103, 0% | 200, 0.3% | Fails |

The likely reason is that the node which answers then knows nothing of the symbols that its substitute receives.

**A common policer below the smallest window.** Its test had been removed with the detector that used the estimates, but the estimates still diverge: 0.47 and 5.8 Mbit/s behind one policer of 0.5 Mbit/s.
With a token bucket in a UDP proxy and files of 1 MB, 28% of the symbols were repairs, and the station raised a false fault when the policer ended. 0.3.0 had 9%. With files of 3 MB the figures were 0% and 41%, and
with 2 Mbit/s both had none. The simulator's smallest queue, 16 KiB, does not reproduce it. The test and its known issue are restored.

## What held

| Trial | Result |
| --- | --- |
| Queued segments changed, truncated or removed, also continuously for 40 s | Each was rejected and sent again |
| A full or read-only state volume | All files arrived. The files on a read-only volume stay until the next start |
| One of two nodes killed, or paused for 20 s, with a queue | The other node finished the files |
| A store that is slow, then missing for 20 s, then back | No segment was sent twice |
| Damaged segments, the kill and the missing store, with a catalog on SQLite | The same results |
| The queue and two stores on one volume of 700 MB, with 630 MB of files | All files arrived. 19 of 75 segments were deferred and sent again |
| Ground nodes that advertise an unresolvable, an IPv6 or a 3,000-byte name, or another node's address | No file took over 0.07 s. But they got no station, and no node raised a fault |
| A source that is killed three times while one of three nodes is slow | All files arrived once the node was fast again |
| Three nodes that are slow in turn | 121 files without a repair |
| All stores slow, a queue of 64 MiB, 2.4 GB offered, with a new or a 0.3.0 source | Memory peaked at 0.98 GB, against 0.72 GB for 0.3.0. 40 of 300 segments were dropped before the holds took effect, also for a new source |
| Three tenants with weights 1, 2 and 1 on slow stores | 3, 6 and 2 files in 50 s, which is too few for a ratio |
| One store with syncs of 0.15 to 0.7 s, one node | No slower than 0.3.0, within 3% |
| A node joins, leaves or restarts under 18 files a second (four runs) | No file took over 0.07 s. With a 0.3.0 satellite: 1.02 s, and a stop takes its full 20 s |
| A node is killed under that load | Up to 2.3 s, and 5.6 s for one file in one run |
| An upgrade and a rollback of two stations and two ground nodes, one by one | No file took over 0.6 s |
| 300 senders without a certificate, with random datagrams | 128 ports and 41 MB. A real station needed 7 s. Senders that had returned their cookie got 2.3 times their valid bytes |
| 370 restarts of a station on new ports | 163 ports, 34 MB, no descriptor leaked |
| A revoked station dials | No session |
| A satellite dials a ground node | A session, as on a configured port, but no file is delivered |
| Two regions without links between the ground nodes | 63 to 67 s for ten files, a known issue. With `[backhaul]` on the ground nodes: 1 s, as when fully linked |

## Changed tests

- The deferral queue's test is stricter than the one that it replaced. It keeps the urgent file's 3 s, and adds two rates.
- The urgent file overtakes a queue in 8.1 s. Its limit had risen from 7 s to 10 s, and is now 9 s. The test also checks that most of the queue remains.
- The bypass's backoff had lost its tests. `BypassTimerTest` has the old sequences.
- `CommonPolicerSeparatesNoBackhaulsThatSendInTurns` is back, and checks the flag on which a bypass now depends.
- No pinned seed of the fault trials is 3 modulo 5, which selects the fleets with ground links. The trials with a small assembly memory now always have a small backlog limit too, so the old combination is no longer drawn.

## What remains

[A later entry](default-backhaul.md) fixes the faults above, the segments that stayed on a slow node, the silent wrong address and the pending ports of one host.

Not tried: `emulate` with the fault `slow`, S3 stores under these faults, and a mock ground node that sends malformed records.
