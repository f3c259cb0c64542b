# A faster solver, and its time in the simulator

## Problem

Every coordinator solves the whole fleet, and the period is at least twice the solver's time. The simulator solved in no time, which hid that limit.
A study of a541ae8 (seed 45, single runs) charged the measured time, and five times that for a flight core:

| Satellites | Solve on a server, ms | Efficiency / worst share | With a core five times slower |
| --- | --- | --- | --- |
| 600 | 7 | .946 / .94 | |
| 3,000 | 110 | .944 / .92 | .931 / .72 |
| 6,000 | 330 | | .899 / .15 |

At 600 satellites, solves of 300, 600 and 1,200 ms gave worst shares of .81, .71 and .30. One planner for the fleet (.32) or a shorter period (.35) did not help the last.
The time went to LEMON's network simplex, and to Dinic's algorithm, which started from zero for each cut.

## The solver

The study's prototype had push-relabel cuts that keep their flow between calls, and a network simplex that starts from the previous round's basis.
It took 2.5, 32 and 150 ms at 600, 3,000 and 6,000 satellites, but 570 ms for a cold round at 6,000. A warm start also ends equal rounds as a certainty:
coordinators have different histories, so they agree only if the optimum is unique, which the prototype's random tie breakers made probable.

The plan was to repeat a warm solve cold whenever a nonbasic arc had a reduced cost of zero, and to make that cold start tolerable. It became so quick
that the warm start was not worth its state. The table has means over the first ten loaded rounds of a recorded run with 3,000 satellites.
The machine was shared, so the counts are more exact than the times.

| Simplex | Pivots | Arcs priced, millions | Potentials shifted, millions | Median round, ms |
| --- | --- | --- | --- | --- |
| LEMON, with Dinic's cuts | | | | 101 |
| The prototype, cold | 32,500 | 19.7 | 5.9 | 118 |
| The prototype, warm | 17,400 | 10.9 | 4.3 | 110 |
| Cold, and a search block samples every 101st arc, not every tenth | 19,600 | 11.1 | 3.1 | 64 |
| **And starts from the shortest paths, with the tenants' targets saturated** | **11,800** | **6.8** | **1.9** | **46** |
| The same, warm | 11,500 | 6.7 | 2.7 | 54 |

Alone, the shortest paths saved about a fifth of the pivots, and the targets about a third. In a steady fleet a warm start still wins: 2.1 against 2.9 ms at 600 satellites,
and 36 against about 42 ms at 3,000. But the timing loop must cover the rounds in which the load changes, and there it gains nothing.
So `solve_round` stays a pure function of its input, with no basis, arc keys or tie breakers.

| Also tried | Result |
| --- | --- |
| Blocks of 0.7 or 1.5 times the root of the arc count, not 3 | Less pricing, but 72% or 23% more pivots. No faster |
| Saturating each tenant's cheapest files too | 15 to 19% fewer pivots, within the noise in time. Left out |
| Saturating the downlinks of the minimum cut too | No gain |

The profile had a surprise: an *idle* round was slower than a loaded one at 600 satellites, because it walked every candidate start route to find its delay and loops.
With the delay and depth stored in each label's tree, an idle round at 3,000 takes 22 ms, not 34, for the same routes.

`control_benchmarks`, in CPU ms, three alternating runs. The new figures include the strict [order of files](file-order.md), which costs a third more pivots on `full_size`.

| Satellites | a541ae8 | Now |
| --- | --- | --- |
| 60 | 0.15 to 0.16 | 0.12 to 0.14 |
| 600 | 9.2 to 9.3 | 3.5 to 3.7 |
| 6,000 | 398 to 448 | 160 to 171 |

The tests need no second solver: on 3,000 random networks with arbitrary initial states, the flow must be feasible and leave no negative residual cycle. The cuts must equal Dinic's.

## The upgrade

The output differs, so at first the solver version rose, and domains of the two versions solved separate rounds. Real nodes in a ring of six satellites, three domains and two downlinks,
with three equal tenants, were upgraded one by one from a541ae8. The goodput stayed at 18.4 to 19.2 Mbit/s in every step. While the coordinators differed, the
lowest tenant got 0.50 to 0.75 of its share over 12 s, because each version divides only its own downlinks. Members of either version follow a coordinator of the other.

The old solver is not needed to avoid that. The optimum is nearly unique, so only the costs must agree: while any summary lacks a flag, all coordinators use the old cost of a rank and no early rates.
In such a ring, the lowest tenant then had 0.98 to 1.00 of its share in every step, against 0.69 with separate rounds.

## The simulator

**The solver's time** is a model, because a measured one would make runs unrepeatable. With *n* links and flows, a round takes
120 ns x *n* + 32 ns x pivots x root *n* + 730 ns x start routes, times the scenario's `core_slowdown`. That is a fit to 127 recorded rounds of 600 and 3,000 satellites on an AMD EPYC core.
Nine in ten are within 0.74 to 1.17 of the measured time. Decoding summaries and building distributions are not charged.

**`--scale` had two artefacts.** Scaled rates selected polls of 10 ms, which every hop of a control message waited for. And summaries kept their size on links of a fiftieth of the rate, which
lengthened the period. `simulate` now polls scaled fleets every millisecond, and replaces each summary on the links by a key of the scaled size. Reports and allocations keep their size.
Random fleets and the tests are not scaled, so they keep the interval that their rates select.

| `full_size`, seed 9141, scale 0.01 | Worst share | CPU s for the scored 100 s |
| --- | --- | --- |
| 10 ms, full summaries | .798 | |
| 5 ms, scaled summaries | .831 | 284 |
| The same with rounds of at least 100 ms, not 200 | .827 | 288 |
| 1 ms, scaled summaries, and the new order of files | .865 | 476 |

So the 0.80 of that scenario was mostly the testbed's. An unscaled `emulate` [now polls every millisecond too](late-polls.md).

With `core_slowdown = 5`, 3,000 satellites now have an efficiency of .936 and a worst share of .882 ([all results](file-order.md#results)). 6,000 were not simulated.

## What remains

1. The solver alone does not serve 6,000 satellites with a slow core. [Two time scales](two-time-scales.md) continue from here.
2. Pricing and potential updates are about equal parts of the simplex. A link's second arc and a tenant's later tiers need no pricing until the earlier arc is saturated, which could halve the first.
3. Let `simulate-fleets` draw the interval and `core_slowdown`. Their fleets and limits were calibrated at 10 ms.
4. `MinCutSolver` remains for minimum rates and for the scorer.
