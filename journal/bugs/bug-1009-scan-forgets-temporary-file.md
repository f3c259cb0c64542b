# Bug 1009: a file that was renamed during a scan waited

**Found.** By a new tester of the fixes of the watches, a model.

**Cause.** The scan erased the observations of an absent temporary file before its queued rename was read.

**Fix.** They remain until a second scan misses the file.

**Cost.** The observations of a removed file use memory for one more scan interval.

**Test.** `test_rename_during_a_scan_finishes_the_file`.
