# `usage` gave wrong entitlements and backlog times

- **Found by:** the tester of delivery, a model.
- **Symptom:** a restart erased entitled bytes, a slow link gave 70% of them, and a file that waited across a full hour gave 28.9 s for 35.5
  s.
- **Cause:** a slot kept the larger of two sums of disjoint times. A report over 5 s old counted as no share. Backlog periods were joined
  and then prorated.
- **Fix:** a stored sum that ended before a process's first sample is added. The samples between two reports count once the second confirms
  the share before the node is stale. The index keeps every backlog period.
- **Partitions:** the tester of the pages, a model, got half the entitlement from two satellites without a crosslink, because only the
  newest report counted. It now counts in each group that the reported crosslinks connect.
- **Rejected:** counting until the node is stale would add 10 s of share after every contact.
- **Cost:** about 6 bytes of index and 16 of memory for each disjoint backlog period. The index is rebuilt once.
- **Tests:** `EntitlementsTest`, `UsageIndexTest.BackloggedTimeIsExactIfAFileWaitsAcrossPeriods` and `EntitlementSamplingTest`.
