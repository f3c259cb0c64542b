# Bug 203: the default watch released the partial file of rsync

**Found.** By the tester of the clients, a model. An interrupted `rsync -aP` gave a truncated release.

**Cause.** rsync renames its incomplete file to the final name, with the modification time 0, and any rename counted.

**Fix.** In the default mode, a rename does not declare such a file. It is reported as waiting.

**Cost.** A finished file with that time needs a marker or `completion = "rename"`.

**Test.** `test_partial_file_of_rsync_waits`.

**Second round.** A new tester showed that rsync sets the time 0 only with `--times`. Without it, a partial and a complete file
give the same events. A rename from `.NAME.XXXXXX` therefore counts only if the modification time was set explicitly, and a plain
`rsync` into a default watch needs `-t`. Test: `test_rename_of_rsync_counts_only_with_the_original_time`.

**Open.** With `--temp-dir`, the rename comes from outside the tree, like any `mv`. And a suffix such as `.upload` is taken for rsync's.
Exempting lower-case suffixes would pass one partial file in 200. `test_watch_temporary_names.py` has both as expected failures.
