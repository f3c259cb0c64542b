# Bug 1389: the remaining violations of promise 4

**Found.** By `simulate-fleets`. Of the 1,844 scored fleets with up to 100 satellites among seeds 80001 to 81000 and 90001 to 91000, 56 violated the promise, and 18 of them in a
minute of standing backlog. About 25 fleets were traced second by second. That gave bugs 1381 and 1388, and these causes:

| Cause | Fleets | Test, expected to fail |
| --- | --- | --- |
| A chain or ring splits or merges every few seconds. Elections, reports and the usage exchange need 1 to 5 s each time | 80020, 80050, 80694, 90714 | `FrequentPartitionsCostNoShare` |
| Much of a window's share lies in one or two seconds, often its last. The same in `quarter_separate_planes` and `quarter_throttled_region` | 90025, 90789, 80733 | `ShareThatLastsOneSecondIsMet` |
| Queues in front of a link that has become slower precede the grants | 90733, 80057 | `QueuesBehindASlowerDownlinkCostNoShare` |
| A link is faster than the plan, whose rate is a limit | 110749, 110305, 80750 | `LinkThatIsFasterThanItsPlanCostsNoShare` |
| A share is the difference of two capacities, so errors of 2% halve it | 90127 | `ShareBetweenTwoSimilarCapacitiesIsMet` |
| A share falls, and the debt of the old one is repaid from the new one | 80151, 90268 | `DebtOfAnEarlierShareCostsNoLaterShare` |

**The plan's limit.** On fleet 110749, the plan allows 36.7 Mbit/s from 64.25 to 65.875 s, and the scorer counts the actual 418. Seconds 64 and 65 so carry at most 21 MB, while
the tenant is owed 75 MB in them, out of the window's 133 MB. With the whole link then, and its exact share otherwise, it gets (21 + 58) / 133 = 0.59. More could only come from other tenants'
shares, for a capacity that no node may use. The other causes are no physical limits: the ideal protocol reaches 0.87.

**Failed attempts.** Each ran twice on 91 difficult fleets, where a mean has a noise of about 0.002.

| Change | Mean share ratio | Runs under 0.85 with a standing backlog |
| --- | --- | --- |
| None | 0.805 | 59 |
| The common credit and the targets for each cut, not for the fleet | 0.807 | 57 |
| That, and the common credit decays over 5 s (A) | 0.810 | 38 |
| A with shorter queues | 0.814, for 0.002 of efficiency | 46 |
| A with stranding after 1.5 s; with queues drained half as fast | 0.808; 0.806 | 39; 42 |
| A with a floor of 0.75 in every cut; with half the capacity tolerance | 0.810; 0.810 | 43; 35 |
| A with an advance for the cut's own queues | 0.807 | 49 |
| A, and the ground keeps the rest of a split group's usage; and requests in every round | 0.809; 0.809 | 43; 43 |

A was not kept. On 921 unseen fleets it changed nothing: 21 violations before and 20 after, and 53 and 63 fleets under 0.85. It also lowered a standing backlog of
`quarter_throttled_region` from 0.83 to 0.73, and two cases of `RecoveryTest` failed with it.

**Standing backlogs of seeds 110001 to 111000.** After the revert of bug 1384, seven of 921 fleets starve one. Their traces show:

| Fleet | Ratio | Cause |
| --- | --- | --- |
| 110749, 110305 | 0.51, 0.74 | The rounds know less capacity than the links have: half of it on 110305, for seconds |
| 110701 | 0.66 | A downlink slows down, and a new tenant gets no grant for the 7 s in which 14 MB of queues drain. The limit on the others' debts voids its credit |
| 110127 | 0.75 | [A slow backhaul](bug-1685-slow-backhaul-offers-too-little.md) |
| 110247 | 0.77 | A tenant in a narrow cut is granted little more than its floor, although it has a credit |
| 110109, 110300 | 0.797 | Splits and merges, and debts after each fall of the share |

**Attempts on single causes,** with six runs each.

| Fleet | Change | Mean share ratio |
| --- | --- | --- |
| 50217, the end of a file | None; queues of 0.3 times the length; a file's end overtakes by 5 s instead of 0.7 | 0.77; 0.75; 0.77 |
| 90127, two similar capacities | None; capacities are reported at a change of 1% or 0.3% instead of 4% | 0.80; 0.82; 0.81 |
| 80151, an earlier debt | None; debts are limited to 0.5 or 0.1 s instead of 2 | 0.68; 0.84; 0.91 |

The lower tolerances leave 90127 at the limit, with 0.80 in their worst runs, and cause more reports. The limit of 0.5 s only moves the violations: of 673 other fleets, 10 violated the promise instead of 11,
and 9 instead of 6 had a standing backlog under 0.85. None was kept.

**Scaled weights.** A prototype divided each weight by the policy's largest before a message rounds it. Fleet 80020 then kept the property in all 30 runs, and the two ratios of fleet 70026 differed by under 10^-8. But older satellites send undivided weights,
so the shares of a fleet in its upgrade would be wrong by that factor. It was dropped.

**Still open.** Fleet 75 belongs to the first cause. Its mean is 0.815, and 2 of 12 runs miss the promise. Changes outside the mesh made the run of `FleetSampleTest` one of those, with 0.784.
Halved queues gave a mean of 0.822, and the lower limit on debts 0.814. `FrequentPartitionsOfALossyChainCostNoShare` is now expected to fail, and
`LossyChainPassesTheOtherChecksAndKeepsItsShareOnAverage` requires the trial's other checks, a mean of 0.8 over eight runs, and 0.75 in each. That is weaker than the promise.
Fleet 70026 gets 0.779 to 0.839 in 42 runs, and misses the promise in about half. `FailingDownlinkCostsNoShare` is expected to fail.
Scaled weights broke their property in none of those runs, so `ScalingAllWeightsChangesNoShareBehindAFailingDownlink` must pass.

**Fleet 70026.** In the traced run, a tenant's window lacks 2.3 of its 11.0 MB. About 1.3 MB of that is the end of its backlog. At 41 s, a relay's downlink and its crosslink fail without notice, with
510 kB of the tenant's last two files. The source has its own downlink from 44.75 s, but the repair timeout starts again then, and the repair leaves at 47.4 s. Meanwhile the same 510 kB count as
share in every second. Another 0.35 MB is missing from 4 to 7 s, while queues drain in front of a slower downlink. Each prototype had 24 runs:

| Change | Mean share ratio | Runs under 0.8 | Efficiency |
| --- | --- | --- | --- |
| None | 0.799 | 13 | 0.928 |
| A repair timeout without headroom | 0.812 | 5 | 0.927 |
| With no originals left to send, data from before an outage is repaired at the first report without progress | 0.819 | 6 | 0.924 |
| That, and planned queues of 0.25 s instead of 0.45 | 0.824 | 3 | 0.925 |

With queries every 200 ms after an outage as well as the early repair, 2 of 8 runs still missed. No prototype keeps the promise in every run, and each costs efficiency, so none was kept.

**Cost.** None.
