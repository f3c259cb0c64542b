# A paused node published an attempt that was resolved as lost

**Found by.** The tester of the store's fixes, a model.

**Symptom.** In a mixed fleet, an older node saw a claimed file as unresolved. After `store resolve --as lost`, the tenant got the
replacement, and then the paused node's workspace.

**Cause.** An older node cannot see or revoke a claim (bug 107), and the rename ignored the loss marker.

**Fix.** The node reads the marker directly before the rename, which costs one `stat`. Open: a pause between those two calls, and
the older node still cannot finish the publication. Undoing the fix of 107 would lose files.

**Tests.** `CommittedContentTest.ClaimedAttemptThatIsResolvedAsLostIsNotPublished`.
`AttemptThatIsResolvedAsLostDuringItsRenameIsNotPublished` is expected to fail.
