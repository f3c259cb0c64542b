# Bug 1600: a bucket of an earlier version counts as a copy after a slow clock

**Found.** By the fourth tester of the operator's tools, a model. It was a lead from reading, and the test reproduces it. The bug is open. A removed
file that a satellite asks for again needs `store resolve`; nothing is lost.

**Cause.** Such a bucket has no `origin`. The only evidence of a restore is a history chain whose name, from the node's clock, is over 10 s older than
the `Last-Modified` of `format`, from the server's clock.

**No fix is possible.** A clock that was 60 s slow, and a restore 60 s later of a store whose clock was right, leave the same names and
`Last-Modified` times. The signed times also come from the node's clock, and its present offset does not tell its earlier one. In the second history a
receipt loses the file, as `test_backup_of_a_bucket_without_an_origin_is_recognized` shows, so the node asks in both.

**Cost.** None.

**Test.** `test_bucket_of_an_earlier_version_needs_no_operator` is expected to fail with a slow clock, and passes with a right one.
