# Bug 105: the submission of a cancelled file ID succeeded

**Found.** By the testers of the spool, the history and the operator's tools, all models. The API answered 200 and
`fleet send` exited with 0, but nothing was kept.

**Cause.** Only `send` and the watches looked at the state in the answer to a repetition.

**Fix.** `TransferService::submit_file`, through which every submission passes, fails with a conflict unless the
transfer will be delivered.

**Cost.** `send` exits with 6 instead of 1 for a cancelled ID.

**Test.** `test_submission_of_a_cancelled_file_id_is_refused`.
