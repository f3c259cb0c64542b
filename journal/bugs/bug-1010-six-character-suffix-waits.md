# Bug 1010: a suffix of six characters stranded finished files

**Found.** By a new tester of the fixes of the watches, a model. `NAME.upload` waited after a restart, a mkdir or link(2), and on ramfs.

**Cause.** Each suffix of six characters was suspected to be rsync's, unless the node had seen contrary evidence.

**Fix.** Nine words are exempt.

**Cost.** rsync draws one of them once in 6e9 files.

**Test.** `test_rename_finishes_a_file_that_was_written_before_the_start`.

**Open.** Other suffixes wait for an operator, with an alert: always after a hidden name or from an ignored directory, and
otherwise in the four cases above. Three tests are expected to fail. After a restart, such a `NAME.XXXXXX` and its rename equal those
of `rsync --partial --temp-dir` with the destination as that directory, so exempting every name without a leading dot would release partial files.
