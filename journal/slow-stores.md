# Slow stores: queues on the ground, and a window for large writes

## The problem

At full size (32 machines, each with a ground node and a MinIO store), 0.3.0 reached an efficiency of 0.68 to 0.85 where the simulator
reached 0.95. Large files saturated at most four stores, at 2 Gbit/s each. All stores shared one backlog of 256 MiB, so up to 77% of the nodes
withheld credit. A small file's receipt had a p99 of 25 s on a saturated store and 5 s elsewhere. On one machine, one slow store
of three cut 40 receipts a second to 0.7, and raised no fault.

## Where a slow store's segments wait

| Option | Evidence | Verdict |
| --- | --- | --- |
| In the mesh, by withheld credit | The figures above | Stops all stores |
| On the satellite: sources hold the store's files | A prototype at full size: efficiency 0.76 to 0.86, but worst share 0.61 to 0.37, since a tenant's only file waited | Only as the last resort |
| In another store, until the file is assembled | Calculated, not built | Rejected |
| On the node's disk | Built; see the results | Chosen |

**The calculation.** With placement by hash, an object must end in its own store, and S3 cannot copy a part between servers. A detour therefore does not
unload that store. It adds a write and a read over the network, which was the saturated resource. In the full-size run, MinIO took
22% of 128 cores for 138 s and 288 GB, or 13.5 CPU s for each GB written. The disks were 4% busy, and a write and read of 8 MiB files costs under 2.1 CPU s/GB (`dd`, with its process starts).
The detour's one gain is durability. Two files of 1.8 Gbit/s on one store of 2 Gbit/s queue 4 GB in 20 s, or 125 MB on each of 32 nodes. A crash loses
that much, which is 0.06 s of the fleet's downlinks. And a catalog that can record where a segment is can as well place the whole file
better, which it now does.

**The design.** Each store has three queues: whole small files, other small files, and large files. Tenants share each by start-time fair queueing.
Beyond 128 MiB in memory, waiting segments go to the scratch files that incomplete segments already used. They are hashed only when they are
written to the store, so the hash also covers the disk. Sources see them as decoded, and a restarted source probes two more segments for each that it finds.

A tenant's queue for a store is full at 8 times the free space (Choudhury and Hahne's dynamic threshold), so a new queue always finds room.
The report of each waiting segment then says so, and the source opens no further stream of that file. This needs no timer: the hold ends
with the report, the segment or the node. New files ask first, and are deferred. A 0.3.0 satellite ignores the hold, so its segments are dropped once memory runs short.

With one store the queue is off. There is no other store to protect, withheld credit lets the bargaining divide the store, and scratch
space often shares its disk, whose traffic a spill would triple. That is reasoning; it was not measured.

## The window

A saturated store divides its rate among the running writes. One write from each of 32 nodes makes 8 MiB take 1.1 s, and 0.3.0 allowed 64 each.
Each node now scales its window by a target over its latency, and pauses between writes below a window of one. The difficulty is a store that is slow without
being saturated, such as a distant one, which needs a large window despite its latency. One node of 32 cannot tell the two apart.

The model of `write_window_test.cpp` has 32 nodes with endless backlogs, and a store of 30 writes a second. The figure is the mean number of running writes.

| Target | All start at once | Two join every 15 s |
| --- | --- | --- |
| 1.5 times the node's least latency, plus 0.25 s; raised a little after 10 s above it | 53 | 17, growing to 91 |
| The same, raised only after three rounds at the minimum window, with random pauses | 34, growing to 139 | 17, growing to 122 |
| **0.4 s for all; raised for a trial, and halved whenever it is exceeded** | **16 to 17** | **14 to 19** |

I expected stricter evidence to stop the growth. It cannot: the node with the lowest target always starves, raises it, and starves the next. Only a target that
falls back is stable. Two more guesses were wrong. A target from the first write fails if that write meets a saturated store (small-file p99 7.4 s instead of 2.3 s).
And an initial window of 4 on every node is a burst (3.5 s instead of 2.5 s). A node now reads the number of writers from the gaps between a file's segment indices, and divides
the initial and the minimum window by it. The price is that a store whose own latency rises to 4 s needs about a minute to regain the full window.

**The target of 0.4 s was too low.** In the first two runs on 128 machines, files of 3 to 5 GB got their receipts 15 to 40 s after their last byte, and the nodes reported
many stores as slow in turn. Those hosts lost up to 40% of their CPU time, so latency varied, and a window that falls on single samples drifts to its minimum. The records have no write latencies, so that
is an inference. The model reproduces it: with 0.25 s and an exponential 0.2 s of latency, 32 nodes got 21.0 of 30 writes a second at a target of 0.4 s, 29.6 at 0.6 s and 30.1 at 1 s. The target is now 0.6 s, and 1 s with the
catalog, whose small files can choose another store. The minimum is four writes for all nodes together, also if there is only one.

## Leaving a stalled store

In the first of those runs, one machine's disk was 100% busy from second 80 to 171, and five files waited 60 to 97 s. The catalog moved an upload only after errors, which S3's retries
delayed by a minute, and any progress restarted its timer. A file of 2.2 GB began 11 s into the stall, probably on that store, which only the nodes that had written to it could know to avoid.

A node now reports a store whose write has run for 3 s, unless most of its last 16 other writes were slow too. The catalog records that for all nodes. It abandons an upload that has advanced
at under 12.5 MB/s for 2 s plus the time to send its stored bytes again, at most twice, so that a file also finishes where all stores are slow. The waiting and the *running* segments then start again in the new store, and the old calls'
results are ignored. Locks are by upload, so a hung start or commit blocks no later one. A stalled batch of small files is repeated once.

| One of four MinIO servers stopped for 50 s; one run each at scale 0.15 | Released, Mbit/s | Small-file p99, s | Efficiency |
| --- | --- | --- | --- |
| Before | 636 | Three files without a receipt | 0.943 |
| With moves, before small batches were repeated | 674 | 2.3 | 0.926 |

Random fault trials seldom have such a stall. A build that reports after 60 ms and moves at once passed 800 of them with the catalog.

## Results

All runs were on a shared machine. `fleet_slow_store` of `write_ground_scenarios.py` has 60 satellites, 6 ground nodes, and 4 stores of which one has a quarter of
the rate that it needs. It was simulated at scale 0.4 for 67 s. Cells give seeds 2, 3 and 4; seed 1, and seed 2 for the initial window, served for tuning. A dash means that over 1% had no receipt.

| Variant | Efficiency | Worst share | Small-file p99 to the receipt, s | Released, Gbit/s |
| --- | --- | --- | --- | --- |
| Before (8cf06c52) | 0.34, 0.48, 0.42 | 0.10, 0.38, 0.20 | -, -, - | 0.63, 0.74, 0.71 |
| Holds alone (`store_queue_bytes = 0`) | 0.71, 0.90, 0.90 | 0.33, 0.70, 0.23 | 2.2, 2.3, 2.5 | 1.52, 1.65, 1.72 |
| Disk queue, fixed window of 16 | 0.95, 0.94, 0.95 | 0.97, 0.93, 0.94 | 17.5, 13.3, - | 1.55, 1.43, 1.59 |
| Disk queue, window without pauses | 0.95, 0.94, 0.95 | 0.97, 0.94, 0.93 | 4.0, 2.5, 4.0 | 1.53, 1.42, 1.58 |
| Disk queue and window, target 0.4 s | 0.95, 0.94, 0.95 | 0.96, 0.93, 0.93 | 2.5, 2.8, 2.0 | 1.53, 1.42, 1.56 |
| The same, with the catalog | 0.95, 0.94, 0.95 | 0.96, 0.94, 0.94 | 1.8, 2.5, 1.5 | 2.01, 1.77, 1.85 |
| **Final**, target 0.6 s | 0.95, 0.94, 0.95 | 0.97, 0.93, 0.94 | 3.6, 3.8, 3.2 | 1.52, 1.43, 1.56 |
| **Final, with the catalog** and moves | 0.95, 0.94, 0.95 | 0.96, 0.93, 0.94 | 2.0, 1.6, 1.6 | 2.02, 1.88, 2.12 |

**The disk queue gains share, not releases.** Efficiency and share count decoded bytes. While a store stays slow, holds alone release up to 16% more, because
other tenants take the downlink time. The queue keeps promise 4, and uses contacts that would be lost, but only the choice of the store raises the released rate.

The same fleet ran as real processes at scale 0.2 with four MinIO servers, one behind a `tc` limit of 125 Mbit/s, once each. It ends before 0.3.0 has filled its memory.

| Nodes | Efficiency | Worst share | Small-file p99, s | Released, Mbit/s |
| --- | --- | --- | --- | --- |
| 0.3.0 | 0.936 | 0.87 | - | 808 |
| New | 0.942 | 0.86 | 4.6 | 831 |
| New, with the catalog on PostgreSQL | 0.945 | 0.87 | 2.6 | 926 |
| New, without the limit | 0.939 | 0.87 | 1.6 | 913 |

`full_size` was simulated once (seed 1, scale 0.02) with 32 stores of 2 Gbit/s. The memory limit was scaled too: to 512 MiB before, which S3 stores had, and 256 MiB after.
The old code did not collapse there, so this run shows little. It and the MinIO runs had the target of 0.4 s, no divided initial window and no moves.

| | Efficiency | Worst share | Small-file p99, s | Last receipt, s |
| --- | --- | --- | --- | --- |
| Before | 0.949 | 0.917 | 1.56 | 164.8 |
| After | 0.949 | 0.908 | 1.03 | 167.8 |
| After, with the catalog | 0.949 | 0.911 | 1.10 | 159.9 |

With one slow directory store of three and 40 files of 2 MB a second, receipts rose from 0.7 to 28.7 a second. Part of that is batching: a directory store now
batches every file of one segment, not only those up to 256 KiB, and a batch mixes tenants.
In six cases of `store_targets.py` at 6 Gbit/s, run twice, a healthy store was as fast as before within the noise (0.84 to 1.28 times). Slow start raised the peak memory with 50 MB files from 320 to 690 MiB.

## Outages

| Change | Before | After |
| --- | --- | --- |
| Each successful retry of a deferred file starts four more | 5,884 files drained in 60 s | 5.0, 6.1, 3.7 s |
| Without a success, a rotation retries four files a second | 100 a second | |
| A failing queue starts four jobs a second, and sources are told to ask about 200 files a second in all | Each file retried by itself | 3,000 waiting files cause under 300 errors a second |
| A first S3 try times out after 10 s of silence, or three times the recent peak latency, and closes all idle connections | 20 s | 10 s; 4 s repeated the download from a busy store |
| A completion gets 10 s and 0.1 s for each part, since some servers copy in silence | 10 minutes | 11 s for a file of 30 MB |

A large file's segments now outlast an outage of their store. Small ones are still dropped, because a source cannot keep all their files open.

## CPU

A byte is copied from the socket, decrypted, hashed once for both its segment and its file, copied into libcurl's buffer and copied to the socket. Only the
copy into libcurl is avoidable, and it takes 2.5% of the node's time. With four MinIO stores on loopback, a ground node took 4.1 s/GB, of which the hash was 21%, the
S3 sockets 11% and the receiving thread 57%. Nothing was changed. The 8.7 s/GB of the full-size run is therefore not a matter of passes. One suspect is the ledger's
table of 32 × 32 history heads: copying and checking it took about a fifth of the whole simulation's time.

## Behavior in detail

These rules hold in 0.4.0. The manual has only their summary.

**Waiting segments.**

| Waiting segments | Response |
| --- | --- |
| Over 128 MiB | They move to scratch space, up to [`store_queue_bytes`](../docs/configuration.md). Sources send them again only if the node restarts |
| A write takes 3 s while the node's others do not | New files of all nodes avoid that store for 30 s. A small file is written to another store. A large one moves, at most twice, once it has waited as long as sending its stored part again would take |
| A segment waits for 10 s | The node raises the fault `slow store N` |
| The space is nearly full | Sources hold that store's files of the tenants with the longest queues. A 0.3.0 satellite may send some segments twice |
| Over 256 MiB stay in memory, because the scratch disk or all stores are too slow | The node withholds credit, and its stations offer less capacity. With one store, this is the default |

- A new file goes to a store without recent errors or high latency, and a large one to that with the fewest bytes still to come.
  When calls fail or stop finishing, the node writes a *probe* record. 30 s without a successful write is a fault.
- One of several has failed: New files avoid it, and uploads start again in another. Only a repeated receipt, and a file whose rename was in progress, wait.
- A working store refuses one file, as for a quota: That file is retried at intervals of 2 s to 15 minutes.
- A ground node hears no neighbor: It signs no release, because it may have been revoked.
- Only one ground node cannot use a store: After 15 s, its stations prefer the other ground nodes.
- A tenant's directory is unusable, or `TENANT/FILE_ID` has other content: Those files wait, and the node logs the cause.
- A ground node has a queue and jobs for each store, so a slow store delays no other. Small files have their own jobs. Large writes have a window
  that keeps their latency below about 1 s, so all nodes together leave room for small files. Tenants share a node's jobs by weight, and each tenant's urgent and then shorter files go first.
- Waiting segments beyond 128 MiB move to scratch space, up to `store_queue_bytes`. New files avoid a store that is four times slower than another for all nodes together, and files that
  would finish sooner elsewhere [move](store-choice.md). When the scratch space is nearly full, sources hold that store's files. Only with over 256 MiB in memory does the node withhold credit
  ([details](slow-stores.md#behavior-in-detail)).

## What remains

1. Confirm the higher target and the moves at full size, and export each store's write latency and window as metrics, which the diagnosis above lacked. A small file takes a median of 0.3 to 0.4 s from its last byte to its receipt there.
   A node opens a session with each of 32 stores at its first use, and picks among them almost at random. Opening sessions ahead, and preferring the fastest of several stores, should both help.
2. Weights apply within a node. Between nodes, a store goes by windows, so a striped file gets more of it than a file on one node. Scaling the window's increment by weight over writers should correct that.
3. A file stays on a store that gives it more than 12.5 MB/s, and a commit that a query has started is not watched for a stall. A node's stop waits for its stalled calls.
4. With the catalog, the monitor sees one store, so a store that is down shows as slow too.
5. A deferral changes a file's ground nodes, so a file that is closed while it has a queue (after 10 minutes of outage, or from a 0.3.0 satellite) sends that queue again.
6. A source polls each waiting segment every 3 s, and `OutgoingFile` scans all its streams for each batch. Both are linear in a queue of up to 4,096 segments. Index the streams by query time.
7. A source could send a tenant's other files before one whose store has a long queue, which would regain some of the releases of the holds alone.
8. Without payload, the simulator charges nothing for a spill. Measure the queue on a disk that it shares with a store.
