# Bug 504: a minimum rate was lost in its equal split

**Found.** By the tester of the network, a model. Two slow satellites left a tenant 53% of its minimum. The tester of the history found that
a domain's minimum was split with flows of other domains, and that one tenant's part could shrink another's feasible minimum.

**Cause.** One fraction divided both the weight and the minimum rate between all flows.

**Fix.** If that leaves a minimum rate short, a second problem finds the feasible totals, with one vertex for each guarantee. An incremental
maximum flow divides each total as equally as the links allow, and the weights are then solved with those parts fixed. A partition that
cannot carry its part reports what it does carry. Letting every minimum float to its cheapest path was rejected, because partitions cannot
reproduce that.

**Cost.** Up to three solutions instead of one in such rounds. The solver version is 3.

**Test.** Three cases of `BargainingTest`, `TenantRateTest.SlowCrosslinksDoNotLowerAMinimumRate` and `SlowPartitionsDoNotLowerAMinimumRate`.

**Between partitions.** The tester of this fix, a model, found the last two cases again without crosslinks. A short partition now serves
last the tenants whose remote flows can take over, and the usage exchange carries those flows' minimum rates
(`MinimumRateYieldsToAnotherInItsPartition`, `PartitionsOfOtherDomainsDoNotDiluteADomainsMinimumRate`).
