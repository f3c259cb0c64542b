# Bug 1512: on FAT, a marker covered a later write to an older file

**Found.** By the tester of the fixes of `send`, a model. A marker was created while `rsync -tP` ran, and the partial file was released. So was a later `cp -p` over a marked file.

**Cause.** The fix of bug 1505 orders a backdated file by its birth, but it can be written long afterwards.

**Fix.** Timestamps never show that a marker covers a backdated file with rsync's time of a partial file.

**Cost.** A finished file with that time needs a marker that the running node sees.

**Test.** `test_marker_does_not_cover_a_later_backdated_write`.

**Open** for any other time, so the `cp -p` of the tester's script is still sent. A build that applied the rule to every backdated file passed the test's last case, which is expected to fail.
But it stranded the files of a correct `rsync -t` with a marker while the node was down, and failed `test_marker_covers_only_earlier_backdated_files`. A write before and after the marker then leave the same timestamps.
