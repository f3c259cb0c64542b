# Bug 606: a marker arrived first, and delayed files were not listed

**Found.** By the tester of the clients, a model. A checksum marker was released 4 s before its file, and `status` listed one of
five delayed files.

**Cause.** The marker waited only for the acceptance of its files, and the shortest file is sent first. The entry was recorded
only with the first log line.

**Fix.** Every refused file is recorded, at no cost. Test: `test_delayed_files_are_listed_and_keep_their_renames_through_a_restart`.

**Failed attempt.** The marker stayed in the directory until its files were acknowledged. A new tester showed that a producer which
reuses the name between two contacts then overwrites it, and loses it silently. An unrelated paused transfer also blocked it. That is
worse than the wrong order, so the change was undone.

**Second fix.** The marker is spooled at once. Each watched file's record has its watch, and a marker's record has its target. From these
records alone, the sender holds a marker back while the spool has an earlier file of that watch at or below the target
(`marker_dependencies.cpp`). The replacement of a damaged copy keeps its first position. Metadata was rejected as the carrier, because it
changes the manifest hash of a file that an earlier version has sent.

**Cost.** A marker leaves one receipt later, so through a receive-only station only after the next uplink contact. A paused, failed or
conflicting file holds its markers until an operator acts, and a cancellation ends the wait. A record grows by 10 to 28 bytes, which earlier
versions ignore. A marker does not wait for the files that those have spooled.

**Test.** `tests/system/test_watch_marker_order.py`.
