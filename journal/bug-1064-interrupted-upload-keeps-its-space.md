# An interrupted upload blocked its repetition

**Found by.** The second tester of the clients' histories, a model.

**Symptom.** A satellite restarted while it accepted a file of 60 MiB. The repeated file never fitted the empty store of 100 MiB.

**Cause.** Since bug 401, an attempt holds all its blocks. Only the process that started an upload aborts it.

**Fix.** A file that lacks space removes the other attempts of its file ID that have no manifest. An upload sends its manifest only after its acceptance.

**Cost.** Two concurrent uploads with one file ID can discard each other's progress in a nearly full store.

**Open.** Under another file ID, the space stays allocated until the lease expires. The store cannot tell that upload from one that waits for a contact,
so the satellite would have to record its uploads durably. That was not attempted.

**Tests.** `InterruptedUploadLeavesItsSpaceToItsRepetition`. `InterruptedUploadLeavesItsSpaceToAnotherFileId` is expected to fail.
