# An interrupted upload blocked its repetition

**Found by.** The second tester of the clients' histories, a model.

**Symptom.** A satellite restarted while it accepted a file of 60 MiB. The repeated file never fitted the empty store of 100 MiB.

**Cause.** Since bug 401, an attempt holds all its blocks. Only the process that started an upload aborts it.

**Fix.** A file that lacks space removes the other attempts of its file ID that have no manifest. An upload sends its manifest only after its acceptance.

For other file IDs, the satellite records each such upload in `open-uploads/` before its first segment leaves. A start aborts those that the spool
has not accepted. A record stays until its aborts have left, so it outlasts runs without a contact. Earlier versions ignore that directory.

**Cost.** Two syncs for each file of over two segments. Two concurrent uploads with one file ID can discard each other's progress in a nearly full store.
An abort is not acknowledged, so the lease remains the fallback, as for a satellite that never returns.

**Failed attempt.** A file that lacked space removed all of its tenant's attempts without a manifest. The expected failure passed, but the
file also removed the segments of a live upload, and a waiting file retries every 10 s. An upload that waits for a contact leaves the same
entries as an interrupted one, so no rule in the store can separate them.

**Tests.** `InterruptedUploadLeavesItsSpaceToItsRepetition`. `tests/system/test_interrupted_uploads.py` covers the satellite.
