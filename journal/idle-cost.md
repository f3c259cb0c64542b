# The CPU time of an idle node

**Problem.** 643 idle nodes used 0.81 cores on 32 Zen 3 vCPUs, and the target is 0.4. Longer intervals for the component check and the
telemetry had saved at most a quarter ([byte-cost.md](byte-cost.md#idle-nodes)).

## Profile and roofline

`node_targets.py --cases idle` on 8 Zen 5 vCPUs, with each thread's `schedstat` and each node's counters. One run of each version.

| | Wake-ups a second | Datagrams a second | Cores of all such threads |
| --- | --- | --- | --- |
| 600 satellites, node's thread | 8.9, then 3.4 | 11.7, then 5.7 | 0.625, then 0.272 |
| Their component check | 1.0, with about 50 system calls, then 5 | | 0.206, then 0.038 |
| 40 stations | 43.8, then 5.9 | 42.7, then 10.7 | 0.197, then 0.033 |
| 3 ground nodes | 106, then 31 | 331, then 54 | 0.087, then 0.029 |
| The benchmark's figure, which includes its own requests | | | 1.13, then 0.42 |

A wake-up costs 70-80 us, most of it in the kernel. So 0.4 cores allow 8 wake-ups a second for each node,
all threads together. Two keepalives a second need four: one to send, and at least one to receive. Telemetry with its relaying and its
acknowledgements needs nearly three. That left nothing for stations, checks or the control plane, so the keepalives had to become rarer.

## Changes

| Change | What the trace showed | Gain, from the rows above |
| --- | --- | --- |
| The state binding is read again only if `stat` shows that one of its two files has changed. The check runs on the clock's grid | Two walks from a directory to its mount point, every second | 0.17 cores |
| No probe for credit in standby | A direction that never gets credit, such as a ground node's, probed every 130 ms for ever | Most of 0.22 |
| Standby: keepalives on the telemetry's 2 s grid, and no timer to read the links' capacities | Four wake-ups a second for keepalives, and one for the timer | 0.35, with the next row |
| Telemetry is made before the poll that sends the keepalives, and the check does not wake the node | Two steps and two packets where one suffices | Not measured alone |

## Why standby is a decision of one node

| Option | Consequence |
| --- | --- |
| A longer keepalive interval everywhere | A loaded fleet would route over dead links for longer |
| An interval that each link negotiates | Needs a feature bit. A link without data may still be the next route of a loaded node |
| **A node without data or rounds sends less, and tells nobody** | A busy neighbor, or one of version 0.2.0, probes after 1.15 s without progress, as it always did, and gets its answer at once |
| A second socket for keepalives, which wakes nobody | Control packets are encrypted, so a filter cannot tell a keepalive from a message. Not built |

Rounds reach every satellite while any has demand, so no satellite of a loaded fleet is in standby. The price is that two nodes in standby
find a failure of their link within 4.5 s instead of 1.5 s, and that such a node logs a fault up to 2 s after its check.

On one machine all nodes share the grid, so the neighbors' keepalives arrive together. With separate clocks, each is a wake-up of its own:
two a second for four neighbors, instead of eight.

## Result

Three alternating runs on a second guest with 8 Zen 5 vCPUs: 1.36, 1.33 and 1.31 cores before, and 0.49, 0.45 and 0.50 after.
On the 32 vCPUs of the target, `headline_figures.py --cases idle` gave **0.28** in one run.

## Behavior in detail

These rules hold in 0.4.0. The manual has only their summary.

**Keepalives.** An idle link sends two keepalives a second, and finds a failure within 1.5 s. A node enters *standby* after 30 s without data, unless rounds
are running. It then sends a keepalive every 2 s, and takes up to 4.5 s. Data ends standby at once, and a neighbor's standby delays no detection.
A satellite's only link, if it is a downlink, stays overdue for 8 s, because its data has no other path. The event `link_down` marks the end of the session.
