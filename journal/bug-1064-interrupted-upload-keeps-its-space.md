# An interrupted upload blocked its repetition

**Found by.** The second tester of the clients' histories, a model.

**Symptom.** A satellite restarted while it accepted a file of 60 MiB. The repeated file never fitted the empty store of 100 MiB.

**Cause.** Since bug 401, an attempt holds all its blocks. Only the process that started an upload aborts it.

**Fix.** A file that lacks space removes the other attempts of its file ID that have no manifest. An upload sends its manifest only after its acceptance.

**Cost.** Two concurrent uploads with one file ID can discard each other's progress in a nearly full store.

**Open.** Under another file ID, the space stays allocated until the lease expires. Nothing is lost.

**Failed attempt.** A file that lacked space removed all of its tenant's attempts without a manifest. The expected failure passed, but the
file also removed the segments of a live upload, and a waiting file retries every 10 s. An upload that waits for a contact leaves the same
entries as an interrupted one, so no rule in the store can separate them. The satellite would have to record its uploads durably and abort
them after a restart, which changes the spool's format and was not tried.

**Tests.** `InterruptedUploadLeavesItsSpaceToItsRepetition`. `InterruptedUploadLeavesItsSpaceToAnotherFileId` is expected to fail.
