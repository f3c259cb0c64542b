# Bug 1125: an older satellite in another partition voids a domain's minimum rate

**Found.** By the tester of the last fixes, a model, on real processes. A tenant got 0.24 of its share, and 0.95 after the upgrade.

**Cause.** The reports of version 0.2.0 do not say which minimum rate a flow belongs to. Its flows count toward every minimum rate of their
tenant, so bug 1124 stays while such a satellite has a backlog. Counting them toward none left another tenant nothing.

**Still open.** An older group sends the same table whether or not its domain has the minimum rate, and the two cases need different shares. So the usage exchange
cannot be right in both. It ends with the upgrade, which promise 4 assumes.

**Cost.** None.

**Test.** `OlderFlowOfAnotherDomainTakesNothingFromADomainsMinimumRate` is expected to fail.
