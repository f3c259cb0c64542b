# Files were released after their product's cancellation

**Found by.** The testers of the request history and of the operator's tools, both models.

**Symptom.** Committed files that waited for their tenant's directory appeared after the confirmation. A restore also undid a
cancellation without a fault.

**Cause.** The cancellation saw only files before their commit, and advanced no history head.

**Fix.** It also settles each member with an entry in `staging/` or `publishing/`. Keeping the announcements longer would not do,
because they are unsynced and may be deleted. It cancels a derived file ID in every store, which enters the history.

**Cost.** One ledger read for each of the tenant's attempts, and one permanent record in each store.

**Tests.** `CommittedContentTest.ProductIsNotCancelledWhileAFileAwaitsItsPublication` and
`GuardedStoreTest.DetectsRollbackOfAProductCancellation`.
