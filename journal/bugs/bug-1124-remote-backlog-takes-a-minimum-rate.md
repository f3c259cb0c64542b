# Bug 1124: a backlog in another partition and domain took a domain's whole minimum rate

**Found.** By the second tester of the history, a model, with real processes.

**Cause.** One usage entry stood for a tenant's weight and all its minimum rates, so a minimum yielded to remote flows that had none.

**Fix.** Each minimum rate has its own entry.

**Cost.** Larger usage tables. An older node lists no minimum rates, so its usage of the weight applies to all of them ([bug 1125](bug-1125-older-partition-voids-a-domain-minimum-rate.md)).
Without that, each partition of a mixed fleet took a whole minimum, as the second tester of these fixes found.

**Test.** `BacklogInAnotherPartitionAndDomainTakesNothingFromADomainsMinimumRate` and `FlowOfAnOlderGroupCarriesItsPartOfAMinimumRate`.
