# Bugs 1122 to 1124: minimum rates of domains and partitions

**Found.** By the second tester of the history, a model, with real processes. Two are regressions of bug 504's fix.

| Bug | Effect | Cause |
| --- | --- | --- |
| 1122 | One domain's minimum removed the tenant's lower one in another: 0.02 of 2 Mbit/s | The higher minimum was subtracted from it, in the scorer too |
| 1123 | Infeasible minimum rates did not shrink in proportion across partitions: 0.52 | What the remote flows carried lowered a weight, instead of counting toward the total |
| 1124 | A backlog in another partition and domain took a domain's whole minimum | A minimum yielded to remote flows that had none |

**Fix.** One usage entry stood for a tenant's weight and all its minimum rates. Each minimum rate now has its own entry, and is owed in full. What remote flows
carry is a downlink of that guarantee's vertex, so the totals shrink in proportion. Of the tester's 127 partitioned fleets, none is below 0.78, instead of 9.

**Cost.** The solver version is 4. An older node lists no minimum rates, so its usage of the weight applies to all of them. Without that, each partition of a mixed fleet took a whole
minimum, as the second tester of these fixes found (`FlowOfAnOlderGroupCarriesItsPartOfAMinimumRate`). Domains with equal
minimum rates still share one total, because a domain's entry can inherit the fleet's rate.

**Test.** `EachDomainGetsItsOwnMinimumRate`, `MinimumRatesOfTwoDomainsAdd`, `InfeasibleMinimumRatesShrinkInProportionAcrossPartitions` and
`BacklogInAnotherPartitionAndDomainTakesNothingFromADomainsMinimumRate`.
