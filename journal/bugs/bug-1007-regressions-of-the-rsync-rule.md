# Bug 1007: a chmod during rsync released its partial file

**Found.** By a new tester of the fixes of the watches, a model. `chmod -R g+rX` during `rsync --partial` released 3 of 10 MB.

**Cause.** Growth while others could read a file counted as proof of another producer. Bugs 1008 to 1010 came from the same rule.

**Fix.** That evidence is gone, and no event clears a hidden name.

**Cost.** Another producer's `.NAME.XXXXXX` waits for an operator ([bug 1010](bug-1010-six-character-suffix-waits.md)).

**Test.** `test_change_of_mode_during_rsync_does_not_finish_its_file`. `test_rename_of_rsync_counts_only_with_the_original_time` again
omits `fchmod`, so the default name of rsync is safe whatever its version does. The test of the removed evidence is gone, because it required this bug.
