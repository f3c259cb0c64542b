# `fleet cancel` reported a lost file as released

**Found by.** The tester of the store, a model.

**Symptom.** The outcome was `released` for a file that was lost between its commit and its publication.

**Cause.** The command has no manifest hash, so the ledger took it for another file with that ID.

**Fix.** A key without a hash concerns every file with its ID.

**Cost.** The cancellation of an unresolved file waits for `store resolve`.

**Tests.** `CommittedContentTest.LostFileIsCancelledByItsIdAlone`.
