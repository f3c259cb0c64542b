# Border coupling and the fleet-wide level

Tools and notation: [control-rounds.md](control-rounds.md).

## Problem

Border exchange equalizes neighboring prices in a few rounds. The common value of all prices moves only by the fleet's excess
supply divided by the sum of the ADMM penalties, which is about a tenth of a unit per round trip. In the model, an idle and a
congested mesh were 13 units apart, and a Newton step on a fleet-wide sum of net outflows closed the gap. That sum consists of large
terms that cancel, so one missing subtree makes it meaningless, and the fleet tree loses a link twice a second.

## A shorter price scale

`level = reference / (exp(price) - 1)`, with the reference near the fleet's downlink capacity, leaves 4 units in place of 13.

| Model with real delays | `narrow_mesh` | `huge_files` | `steady` medium p99, s |
| --- | --- | --- | --- |
| Original scale, with the sum | 0.947 / 0.863 | 0.981 / 0.948 | 12.9 |
| Short scale and penalty 0.3, with the sum | 0.942 / 0.857 | 0.981 / 0.944 | 6.7 |
| The same without the sum | 0.942 / 0.870 | 0.981 / 0.941 | 6.7 |

So the first version had no common correction.

## Steering the reference level

Once sources stopped sending far above their shares, a wrong level cost goodput. The root now scales the reference level until the
admitted rate meets the downlink capacity. Both sums have only positive terms, and no price has to move.

| | Without | With |
| --- | --- | --- |
| Test torus: time until shares are within 5% | 11 s | 3.5 s |
| `nominal` seed 2, simulate | 0.943 / 0.900, small p99 1.8 s | 0.946 / 0.910, 0.55 s |
| Six stations, simulate | 0.925 / 0.865 | 0.921 / 0.853 |

It made wrong sums harmful: shares fell by 30% for a second when the root died. The root now discards sums whose satellite count has
just changed, changes of a subtree's size go up at once, and a rejoining satellite takes its neighbors' values before it can become
the root.

## The penalty

| Penalty per unit of capacity | Harness, `narrow_mesh` | Hops on `steady` | Simulate, `narrow_mesh` |
| --- | --- | --- | --- |
| 0.15 | 0.974 / 0.910 | 10.2 | |
| 0.3 | 0.979 / 0.933 | 9.3 | 0.917 / 0.841 |
| 0.7 | 0.979 / 0.945 | 8.3 | 0.919 / 0.857 |
| 1.5 | | | 0.915 / 0.851 |

A higher penalty also slows the common level, and raised `steady`'s medium p99 from 5.3 to 5.9 s. The product uses 0.5.

## The rate scale

Every threshold was a fraction of a link's capacity, which works only when crosslinks and traffic have the proportions of the
development scenarios. Two variants of `nominal` seed 2 showed it:

| Harness, worst share ratio | 6 stations | 25 Gbit/s crosslinks |
| --- | --- | --- |
| Thresholds relative to capacity | 0.08 | 0.14 |
| Idle rate divided by 10 | 0.22 | 0.43 |
| The penalty divided by 10 too | 0.28 | 1.23 |

Both now derive from the lower of the link's capacity and 40 times the downlink capacity per satellite. Together with the
forwarder's admission limit, which the harness lacked, simulate then gave 0.85 and 1.01.

## The cost of a hop

On OneWeb orbits, drops of 0.04-0.08 in place of 0.01-0.03 shortened paths from 17.9 to 14.6 hops and lowered efficiency from 0.782 to
0.753. Drops of 0.005-0.015 added 1.6 hops on `steady` and gained nothing on `narrow_mesh` (0.882 against 0.888).
