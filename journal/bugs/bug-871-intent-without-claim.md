# An intent without a claim needed an operator

**Found by.** The tester of the store's fixes, a model.

**Symptom.** After a kill before the claim and a deletion of `staging/`, the file was unresolved instead of sent again.

**Cause.** Every intent counted as a possible publication.

**Fix.** An intent follows its workspace and has its nonce, so an unclaimed workspace refutes it. A crash between the
ledger record and the intent left no evidence, so the marker `unpublished` now precedes the ledger record. It is removed durably before the
intent, and counts only in the copy of the store in which it was written, because a live backup can hold it without the proof.

**Cost.** One empty file for each release, until its proof.

**Tests.** `ClearedStagingAfterACrashBeforeTheClaimNeedsNoOperator` and `ClearedStagingAfterACrashBeforeTheIntentNeedsNoOperator`.
