# A test of the ledger's status failed under load

**Found by.** The developer who fixed bug 1299, a model.

**Symptom.** `test_unresolved_or_lost_file_is_not_published` failed in 13 of 20 runs on S3 on a loaded machine, before and after that fix.

**Cause.** The test restarts the ground node so that only the ledger answers. But the node can have saved a report of the satellite, which `status` then shows with its age.

**Fix.** The test deletes the saved table before the restart. Its assertions are unchanged. It then passed 20 of 20 runs, ten at a time.

**Cost.** None.

**Test.** That test.
