# Bug 1511: the rename of a directory stranded the files of its marker's clock tick

**Found.** By the tester of the fixes of `send`, a model. After a marker, `chmod -R` or `cp -al`, and the directory's rename, the last files waited.

**Cause.** The fix of bug 1502 left every file of that tick to its change time, which those commands advance.

**Fix.** The moved marker declares these files again, except those that are known to follow it.

**Cost.** One more comparison with the markers for each file of such a directory.

The tester's script still fails, as it did before bug 1502: where the listing has the marker first, a file whose attributes have changed since waits with an alert. The manual
therefore asks for the marker after any `chmod`. Declaring those files too would cover a backdated write.

**Test.** `test_marker_of_a_renamed_directory_covers_a_file_of_its_tick_after_a_chmod`.
