# Bugs 1007 to 1010: regressions of the rule that recognizes rsync

**Found.** By a new tester of the fixes of the watches, a model.

| Bug | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 1007 | `chmod -R g+rX` during `rsync --partial` released 3 of 10 MB | Growth while others could read a file counted as proof of another producer | That evidence is gone, and no event clears a hidden name | `test_change_of_mode_during_rsync_does_not_finish_its_file` |
| 1008 | Writes in an ignored directory stranded 22 of 30 renamed files | Their events overflowed the queue | That directory reports only the names that leave it. Its unmount is no overflow | `test_writes_in_an_ignored_directory_do_not_overflow_the_event_queue` |
| 1009 | A file that was renamed during a scan waited | The scan erased its observations before the queued rename was read | They remain until a second scan misses the file | `test_rename_during_a_scan_finishes_the_file` |
| 1010 | `NAME.upload` waited after a restart, a mkdir or link(2), and on ramfs | Each suffix of six characters was suspected without contrary evidence | Nine words are exempt. rsync draws one of them once in 6e9 files | `test_rename_finishes_a_file_that_was_written_before_the_start` |

`test_rename_of_rsync_counts_only_with_the_original_time` again omits `fchmod`, so the default name of rsync is safe whatever its
version does. The test of the removed evidence is gone, because it required the behavior of bug 1007.

**Cost, and open.** Other suffixes wait for an operator, with an alert: always after a hidden name or from an ignored directory, and
otherwise in the four cases of bug 1010. Two tests are expected to fail. After a restart, such a `NAME.XXXXXX` and its rename equal those
of `rsync --partial --temp-dir` with the destination as that directory, so exempting every name without a leading dot would release partial files.

**Remaining risk, from reading.** On a volume without birth times, the node may have seen no write, as in an ignored directory. It then
takes a modification time for explicit if it precedes the access time, and the rename by a second. A stalled copy that another program
has read since its last write would pass.
