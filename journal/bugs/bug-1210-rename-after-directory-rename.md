# Bug 1210: a rename directly after that of its directory was missed

**Found.** By the tester of the watch's fixes, a model. After `mv pass.tmp pass`, an `index.json.tmp` was written and renamed, and waited forever.

**Cause.** Since the fix of bug 1204, the directory's rename does not finish that file. Its own was reported only to the inotify instance of the ignored directories, which dropped it.

**Fix.** That event is kept and handled after the listing, for a subdirectory too.

**Cost.** Up to 1,024 events in memory for each renamed directory.

**Test.** `test_rename_after_that_of_its_directory_finishes_a_file`.

**Open.** In a directory that had no watch, such a file leaves the same timestamps as one that was begun in place, and no event. It waits, because bug 1204 released a partial file. The test's last case is expected to fail.

**A failed attempt.** A build took such a file if its change time was later than its modification time, as a rename can leave it. The test's last case still failed, because the write and the rename
share a clock tick. A `chmod` of a file that was begun in place also leaves such times.
