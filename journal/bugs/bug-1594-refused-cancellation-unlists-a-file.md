# Bug 1594: a refused cancellation removed a delivered file from lists and bills

**Found.** By the fourth tester of the operator's tools, a model, in the fix of bug 1296. In a restored store, `fleet cancel` of a delivered and removed file
failed, but `releases list` and `usage` then omitted the file.

**Cause.** The cancellation wrote the marker that stands for a satellite's query.

**Fix.** Only a request with a manifest hash, which is a satellite's, writes the marker. The cancellation still fails, and the fault `publication` names the file.

**Cost.** None.

**Test.** `test_refused_cancellation_keeps_a_taken_file_published`.
