# Bug 1122: one domain's minimum rate removed another's

**Found.** By the second tester of the history, a model, with real processes. The tenant got 0.02 of its 2 Mbit/s in the other domain.

**Cause.** The higher minimum was subtracted from the lower one, in the scorer too.

**Fix.** Each minimum rate is owed in full, and has its own usage entry.

**Cost.** The solver version is 4. Domains with equal minimum rates still share one total, because a domain's entry can inherit the fleet's rate.

**Test.** `EachDomainGetsItsOwnMinimumRate` and `MinimumRatesOfTwoDomainsAdd`.
