# Express data behind bulk data

## Problem

With cut-through, path redundancy and direct allocation together, small files on `nominal` at scale 1 had a median of 0.073 s and
a p95 of 0.14 s, but a p99 of 0.6 s. These are the 170 small files of the first 30 s of seed 1, without payload.

| Variant | p50 / p95 / p99 s | Efficiency |
| --- | --- | --- |
| `--coding none` | 0.092 / 0.200 / 0.55 | 0.945 |
| The default | 0.073 / 0.144 / 0.61 | 0.941 |
| The full express margin also on busy crosslinks | 0.074 / 0.132 / 0.61 | 0.942 |
| And on busy downlinks | 0.070 / 0.139 / 0.89 | 0.940 |
| That, with three times the budget for path redundancy | Identical to the row above | |
| That margin, with a terminal queue of 2 ms instead of 3.5 ms | 0.066 / 0.129 / 0.22 | 0.940 |

My guess was that busy links add too few mixtures. It was wrong, and none of these variants was kept. The shorter terminal
queue has no slack for a real node's late polls, and does not remove either cause below.

## Causes

A trace of each slow file showed a priority inversion. Direct allocation keeps a queue in front of each bottleneck, and that queue
uses its link's credit. When the link's rate fell, the credit pool lowered its limit below the queue. One file then waited for 1 s
in front of a relay in which it would have overtaken everything.

Two other files did not wait anywhere in the mesh. A station had one queue in deadline order, and bulk data that has passed
a bottleneck is overdue, so it went first.

## Change

Bulk data now leaves credit for a quarter of the peer's queue unused, and a falling limit stays that far above the queue. A fixed
fraction of the limit would also have been taken from long links, whose credit is all in flight. Separate credit for express data
would have needed a second pair of counters in all feedback. Stations send express data first.

The two changes were measured only together. The three slowest files of the first 5 s went from 1.17, 0.60 and 0.37 s to 0.17, 0.12 and
at most 0.11 s.

The first 20 s of seed 11, which was not used for these changes, have 126 small files, so the p99 is the second slowest.

| Variant | p50 / p95 / p99 s | Efficiency | Non-innovative |
| --- | --- | --- | --- |
| `--coding none` | 0.103 / 0.189 / 0.271 | 0.946 | 0.01% |
| The default | 0.076 / 0.123 / 0.180 | 0.942 | 0.17% |
| The default, after later changes to the allocation | 0.074 / 0.122 / 0.181 | 0.941 | 0.16% |

The p99 is two thirds of that without coding, and the target was half. Half is 0.135 s, and urgent files need 0.123 s in an otherwise empty fleet.
