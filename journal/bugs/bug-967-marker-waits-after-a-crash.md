# Bug 967: a checksum marker waits forever after a crash

**Found.** While reproducing two other crash windows of the watch, by killing a node before each write of its records of listed files.

**Cause.** After an acceptance, the watch changed a file's record from `Started` to `None`, and then to `Accepted`, in two writes. A crash between
them left `None` for a file that a moving watch had removed, so its marker waited for a file that had been sent.

**Fix.** One write replaces `Started` with `Accepted`.

**Test.** `test_marker_follows_its_file_after_a_crash_at_any_record[3]` failed before the fix.
