# A receipt after a crash had no known head

**Found by.** The tester of the fault seeds, a model.

**Symptom.** A node was killed after its history entry and signed the receipt after its restart. A restore went unnoticed, and the
ID was released twice.

**Cause.** The new session found the file in the old chain and wrote nothing, but a node announces only its own chain.

**Fix.** A session writes an entry before its first receipt. Announcing the old chains instead would make every opened store count
as used.

**Cost.** One write after a restart.

**Tests.** `GuardedStoreTest.DetectsRollbackOfAReleaseWhoseReceiptFollowedACrash`.
