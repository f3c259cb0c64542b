# Segments did not renew the lease

**Found by.** The tester of the store, a model.

**Symptom.** With `lease_hours = 0.01`, a collection removed an active transfer.

**Cause.** Only the source's file query, every 10 minutes, renewed it.

**Fix.** A segment renews it, at most once in a sixteenth of its duration.

**Cost.** One list for each attempt and renewal.

**Tests.** `StagedContentTest.SegmentRenewsTheLease`.
