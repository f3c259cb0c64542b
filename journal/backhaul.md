# Any ground node takes any batch

## Problem

A file uses every downlink, but each stream had to reach one ground node through the backhaul of whichever station received it. With real processes and paths of 40 Mbit/s:

| Case | 0.3.0 | A study's patch with forwarding | TCP BBR with detours | Now |
| --- | --- | --- | --- | --- |
| One of two paths shaped to 1 Mbit/s | 0.9 to 4.2 | 40 | 40 | 37.8, before detours existed |
| The round trip rises from 40 to 300 ms | 16 | 40 | 33 to 42 | 39.9 |
| A second station with a backhaul of 0.5: three files of 30 MB, s | 27, 14, 10 | 20, 13, 10 | | 7.1, 6.8, 7.0 |
| Two regions: ten files of 3 MB, s | 60 | 0.9 | | 1 with linked ground nodes, else 63 |
| One region lacks its store, s | None in 100 | 1.2 | | 1, also without such links |
| The part of a deep queue that is left to TCP CUBIC | 0.67 | **0.02 to 0.06** | 0.13 to 0.23 | 0.48; 0.40 and 0.79 of shorter queues |
| Segments at 300 Mbit/s, over 32 paths of 100 | 81 to 95 | 294 to 298 | 293 to 306 | Not built |
| A NAT's new port; a changed address | No recovery | Not built | 0.4 s | Recovers |

The last column has one run each, on a shared machine. Its TCP shares are of another shaper, at 200 Mbit/s. The study's TCP CUBIC fell to 3 to 5 of 100 Mbit/s at 250 ms and 0.1% loss, and QUIC took four times the CPU time.
TCP was no better than UDP with forwarding, and would need a second transport and a simulator model. So the link stays.

## Congestion

The study gave each path its own window, which starves other traffic on a shared uplink. The shared window therefore stays, with four changes. Together they raised the efficiency beside a
[slow receiver](slow-ground-nodes.md) from 0.537 to 0.93.

- **A limit on the data in flight.** A link stops while its feedback lags by 100 ms. If that lasts, a window holds the lag near 50 ms. The lag counts the receiver's socket, and only that part of a
  queue which the other paths lack, so TCP in the uplink's queue does not starve it. It must be in the link: the study's rule in the forwarder does not stop repairs.
- **A lossy path leaves the shared window after three intervals of 100 ms,** instead of after 128 gaps. A full socket drops long runs, and so has few gaps.
  With the limit above, the slow receiver no longer needs this: three seeds are unchanged without it. A policer does.
- **A path that alone has had loss for 30 s leaves it too.** That had failed [before](bugs/bug-1683-policer-among-backhauls-that-send-in-turns.md), only because a low estimate made the station avoid the node.
- **Links take turns at the shared window.** In the order of their ports, the first one with repairs took all of it.

**Wrong guess:** a path that sends alone can always have its own window. Two paths that took turns behind one policer then used 0.60 to 0.71 of 2 or 4 Mbit/s, against 1.00 with the shared one.

A backhaul's minimum round trip now lasts 3 s instead of 60, and a station measures each backhaul with a packet train before it offers its capacity.

## Jitter

The receiver counted only pairs that arrived in order, so their gaps measured the jitter: 10 ms left 16 of 100 Mbit/s. Ignoring lower samples gives 74, but hides real bottlenecks.
Pairs now count with their sign, so all jitter within a burst cancels. The receiver estimates the rest from the reversed pairs, and reports a time that is two standard deviations lower.
That also gives 74 Mbit/s, an idle estimate of 94, and within a fifth of a hidden bottleneck of 20 under load. The rest of the loss was repair of packets that were still on their way. Feedback now ends before a gap that is younger than the jitter,
which gave 85, 86 and 86 Mbit/s against 72, 74 and 72 in simultaneous runs; one run without it had only 63. Older senders gain too, and a link without reordering reports what it did.

## Withdrawing a station

**The study's rule would stop the fleet.** It withdrew a station whose ground nodes were `Stalled`, which all are when one store of 32 fails. It also left no route for telemetry in a full outage.

A station now only says that it reaches no usable store, and the satellites decide. Such a station is 64 hops away in the uplink routes, and carries data only while no nearer one exists.
That costs no message in a healthy fleet. Older satellites ignore it.

## Forwarding and detours

A ground node passes a batch from a station on to its owner, once. Queries, usage, tunnel requests and telemetry take the same links. If a peer's queue stands for 2 s, the node bypasses it as a station would.

Forwarded bytes cross the ground's network twice, and two equal regions would exchange half of all bytes. So a station gives no weight to the nodes that it reaches only through others, and its
sources keep their streams in the region: in a test, under a tenth is forwarded, although the other region owns two thirds of the addresses. A detour starts after 500 ms and not the study's 200, so that the slow path's weight stays low, and only started streams take it.
Beside a path of 1 Mbit/s, eight files of 500 kB took 2.4 s with detours, and 16.9 s without.

Where each station reaches each node, the links gain nothing. Beside a slow receiver, three seeds had 0.934, 0.917 and 0.930 with them, and 0.937, 0.920 and 0.925 without, with 1.8 times the repairs.
A bypass then needs a second timeout at the node that forwards. Scenarios therefore have the links only with `ground_links`.

## Dialing

The study proposed signed records with sequence numbers. They are not needed: each node lists only itself and its present peers, over authenticated sessions, and a record only causes dialing.
Two sessions with one node are harmless, so no rule decides who dials. A cookie of the size of the discovery packet precedes any state for a new sender.

**A change of the owners splits streams.** A node that joins therefore owns nothing for 5 s, with a weight of 0. One that stops first loses its weight, and gives up its addresses once it is idle.
The slowest receipt of 12 MB files, at 0.72 of two downlinks, in three runs:

| Steady | A node joins | A node stops, which takes 1.5 s | A node is killed |
| --- | --- | --- | --- |
| 0.29, 0.31, 0.30 s | 0.29, 0.30, 0.29 s | 0.29, 0.30, 0.29 s | 2.2, 2.7, 2.1 s |

No symbol was sent again before the kill.

## What remains

[The next entry](default-backhaul.md) makes this design the default, and lists what remains.
