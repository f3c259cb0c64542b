# Slow ground nodes

## Problem

At full size, the simulator's efficiency of 0.95 became 0.68 when one ground machine ran at under half speed. On one machine, a node of three with
syncs of 300 ms cut 40 receipts a second to 0.8, and raised no fault. Killing that node cost only 2 s.

Each node got an equal part of the streams. The slow one withheld credit, its batches took the station's whole buffer, and the healthy nodes starved.

## Options

An earlier prototype measured two parts, each in one run. Cells are efficiency / worst share / small-file p99 in seconds.

| Slow component | 0.3.0 | Steering by the source | An overflow buffer of 256 MiB at the station | Both |
| --- | --- | --- | --- | --- |
| A node's syncs, receipts/s | 0.7 | 40.4 | 4.5 | 40.4 |
| A node's writes | 0.306 / 0.17 / - | 0.940 / 0.90 / 1.6 | | 0.942 / 0.89 / 2.0 |
| A node's receiving thread | 0.765 / 0.58 / 9.6 | 0.870 / 0.83 / 4.8 | 0.916 / 0.84 / 10.1 | 0.935 / 0.80 / 4.3 |

| Option | Assessment |
| --- | --- |
| The node announces a worse state, and all stations drop it | Not built. It is all or nothing, and moves every started stream. A study of it reached 25 to 34 of 40 Mbit/s |
| Stations weight their hashing | Not built. Stations that disagree for a moment split every stream in between |
| **The source rehashes a new stream's address by weights that its station gives it** | Chosen. The result is an ordinary key, so stations need not agree, and older ones work unchanged |
| The overflow buffer | Dropped. It lay outside `relay_buffer_bytes`, and only postpones the block |
| **A station bypasses a node that holds half of its buffer, or whose data has waited for 4 s** | Chosen as the last resort, for started streams and older satellites. It replaces `SlowPathDetector` |

## Design

**Two signals, both relative to the other nodes.**

- The *delay* runs from a batch's arrival at the station until the node returns its credit. One number thus covers the station's queue, the path, the node's socket and withheld
  credit. The prototype used only the station's queue, which stays empty while 12 MB of credit last: seven seconds of one station's traffic to one of 32 nodes.
- The *write latency* excludes queueing, and is compared for each store and size class. The age of a node's backlog would blame whichever node holds a slow store's large file.
  A node is slow if most of its classes take three times the others' median, and it has a write of 0.5 s or a backlog of 64 MiB.

An idle node counts as quick for steering, because trying it is the only way to tell a slow node from a slow uplink. The fault and the bypass need more: another node that carries
data quickly, withheld credit, or a queue that the other paths lack.

**A weight** falls with a time constant of 0.3 s. It recovers in five times the recent slow time, between 2 and 30 s. Small files use its square, so large ones do most of the probing.
A source keeps weights for 2 minutes, because an idle one sends its next small file before it can ask.

**A source asks** with a query for the address of node 0, which older relays pass on and an older station forwards harmlessly. An unrequested answer would look like a reply from
the ground to an older satellite, and hide its `ground_silent`. Stations answer only while a weight has recently been reduced, within 5% of an uplink.

**After a restart,** a source with weights probes the first four keys of each sequence together. Without weights it probes one, as before.

## Results

`write_ground_scenarios.py` writes these. The machine was shared.

| | 0.3.0 | Now |
| --- | --- | --- |
| Real processes, one node of three with slow syncs: receipts/s of 40 | 0.8 | 39.8, and a fault that names the node |
| `fleet_slow_node`, seed 1: efficiency / worst share | 0.39 / 0.24 | 0.940 / 0.90 |
| `fleet_slow_receiver`, seed 1 | 0.29 / 0.23 | 0.939 / 0.89 |
| `fleet_slow_receiver` with real processes at scale 0.2, seed 2 | | 0.930 / 0.94, against 0.946 / 0.98 without the fault |
| `full_size`, simulated at scale 0.05, seed 7: efficiency / worst share / small-file p99 | | 0.950 / 0.88 / 0.87 s |
| The same with all receivers limited to 2 Gbit/s, one to a quarter, and one cut off for 30 s | | 0.949 / 0.89 / 0.94 s |

In the first run on 128 machines, hypervisors took 24 to 38% of three ground machines, which then got 7.2 to 7.6 GB against a mean of 11.

**Wrong guess:** steering is enough for a slow receiver. It gave only 0.537 on seed 1. A trace showed 30 MB in flight to that node, 40 to 65% loss in its socket, and the
shared congestion window halving to 19 Mbit/s. The slow link's repairs then took all of that window, so the other links never showed that they had no loss.
[The backhaul's entry](backhaul.md#congestion) has the fix. Each part's own gain, on three seeds of `fleet_slow_receiver` that no tuning used:

| Without | Efficiency | Worst share | Small-file p99, s |
| --- | --- | --- | --- |
| Nothing | 0.938, 0.937, 0.940 | 0.96, 0.91, 1.04 | 5.5, 6.7, 9.6 |
| Steering | 0.918, 0.934, 0.945 | 0.93, 0.91, 0.96 | 11.0, 5.0, 5.8 |
| The bypass | 0.916, 0.917, 0.860 | 0.94, 0.83, 0.98 | 5.1, 9.2, 8.0 |
| The limit on data in flight | 0.910, 0.894, 0.922 | 0.93, 0.88, 0.97 | 3.7, 14.3, 11.3 |

So against a slow receiver the bypass does more than steering, which is what cures slow writes.

**Small files leave a node without weight.** In two traced seeds, 11 of the 12 slowest had left in the first 0.3 s, before any verdict, and half waited for a bypass at 4 s. A small file that is
unconfirmed 300 ms after its first query now moves. The table's p99 became 4.1, 3.1 and 2.8 s. On three further seeds, 11.0, 4.9 and 1.2 s became 6.3, 4.9 and 1.2.
Moving only on a report without progress gave 6.4, 3.3 and 2.5 s for the table's seeds, because a full socket holds the queries too.

**Wrong guess:** a request of its own every 400 ms is free. It shifted a marginal test on an uplink of 8 kbit/s, so such a request now also needs 4 MiB of data since the last.

## Compound writes

With syncs of 0.5 s on three equal nodes, a station reported one as slow. Writes took 1.5 s, but a file's first ones took 7 s, and its last two up to 18 s: those jobs also create the staging, or commit.

| Option | Assessment |
| --- | --- |
| Omit a job that has committed, and the oldest running one | The previous rule. It misses the first writes, and a second job that tries the commit. It also hides a slow node's only running write |
| Time the write inside the store | Not built. The simulator runs a job at once and charges its time afterwards, so it could not test this |
| Commit in a job of its own | Not built. A directory has one such job at a time, and the first writes remain |
| **Report such jobs in a class of their own** | Chosen |

Each job of a file with several segments starts as *compound*. It also counts as *plain* once it has finished without a commit, if the node had stored a segment of that file before it began.
A plain write is slow at 3 times the others' median, and a compound one at 16 times, because the longest commit had taken 14 times a write. Another node's compound writes are the reference only if it has no plain one.

| | Before | Now |
| --- | --- | --- |
| Real processes, three files of 263 MB, syncs of 0.5 s on all nodes: runs with a false fault | 7 of 9, for 15 to 38 s | 0 of 9 |
| Simulated, syncs of 0.1 to 1 s on all nodes, files of 20 to 250 MB, three seeds that no tuning used: fleets with a false fault | 9 of 36 | 0 of 36 |
| Simulated, syncs of 0.1 to 1 s on one node and 5 ms on the others, files of 12 to 100 MB: fleets with a fault | 6 of 9 | 9 of 9 |
| `fleet_slow_node`, seed 1, without payload: efficiency / worst share | 0.937 / 0.91 | 0.937 / 0.91 |

The machine was shared. With one node's syncs at 0.3 s, real processes still give 40.0 receipts a second of 40.

## What remains

1. The p99 still exceeds 5 s on one of those six seeds. After a move, the repair waits for three timeouts if the new owner shows progress.
2. After a bypass, one unstriped file of up to 1 GB can fill half of the buffer again before the weight falls. Striping each file while any weight is reduced would bound that.
3. A region with one ground node has nothing to compare it with, and keeps using it.
4. If each node gets only one segment of each large file, all writes are compound. A node that is 3 to 16 times slower is then found only by its delay or by small files.
