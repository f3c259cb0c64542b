# The fault `identity` never clears, and misses clones in separate passes

**Found by** the second tester of the history, a model.

**Cause.** The fault was recomputed only at an announcement of the same key, after processes that had been silent for 180 s were forgotten.

**Fix.** The registry keeps a key's last 8 processes, and reports two that overlap and alternate. The fault expires after twice their interval, at least 120 s, or with the key's revocation.

**Cost.** None.

**Test.** `NodeRegistryTest.ReportsClonesInSeparatePassesUntilBothAreSilent` and `IdentityFaultTest.EndsWithTheRevocationOfTheClonedKey`.
