# `send` exits with 0 without submitting its file

**Found by** the tester of the clients, a model. With standard error closed or on a full volume, `send FILE && rm FILE` deleted the only copy.

**Cause.** `fmt::print` throws after a failed write. The job ran in a future whose result nobody fetched.

**Fix.** Notices and the progress line ignore write errors, and any exception of a job fails the command.

**Cost.** None.

**Test.** `test_unwritable_standard_error_does_not_prevent_the_submission` in `tests/system/test_send_integrity.py`.
