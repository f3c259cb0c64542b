# A link in place of the staging directory failed the purge

- **Found by:** the tester of the last fixes, a model. The fix of 1093 was incomplete.
- **Symptom:** with a symbolic link at `.partial-staging.d` and an interrupted copy, each run exited with 1 from the day of the file's purge.
- **Cause:** the staging avoided any entry that it could not use, but the removal of an incomplete copy only a directory without write access.
- **Fix:** the removal skips the same entries.
- **Cost:** one `lstat()` for each incomplete copy.
- **Test:** `test_interrupted_copy_in_its_own_directory_is_finished_or_removed`, which now keeps its link.
