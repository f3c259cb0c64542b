# Bug 104: a resend or an export succeeded without a copy

**Found.** By the tester of the leads, a model. A resend under the file's own ID exited with 0, and the documented
cancellation then deleted the only copy. An export ended early, with success, if its source was deleted meanwhile.

**Cause.** The resend took the answer to a repetition for a copy. The export took every read error for the end of the
readable bytes.

**Fix.** Both refuse the file's own ID. Any other ID must be deliverable afterwards (bug 105). An export fails unless
its source still exists after the last read.

**Cost.** None.

**Test.** `test_conflicting_file_id_takes_no_further_copy`.
