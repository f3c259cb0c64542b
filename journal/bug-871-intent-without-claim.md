# An intent without a claim needed an operator

**Found by.** The tester of the store's fixes, a model.

**Symptom.** After a kill before the claim and a deletion of `staging/`, the file was unresolved instead of sent again.

**Cause.** Every intent counted as a possible publication.

**Fix.** An intent follows its workspace and has its nonce, so an unclaimed workspace refutes it. Open: a crash between the
ledger record and the intent leaves no evidence.

**Tests.** `CommittedContentTest.ClearedStagingAfterACrashBeforeTheClaimNeedsNoOperator`.
`ClearedStagingAfterACrashBeforeTheIntentNeedsNoOperator` is expected to fail.
