# Bug 606: a marker arrived first, and delayed files were not listed

**Found.** By the tester of the clients, a model. A checksum marker was released 4 s before its file, and `status` listed one of
five delayed files.

**Cause.** The marker waited only for the acceptance of its files, and the shortest file is sent first. The entry was recorded
only with the first log line.

**Fix.** Every refused file is recorded, at no cost. Test: `test_delayed_files_are_listed_and_keep_their_renames_through_a_restart`.

**Failed attempt.** The marker stayed in the directory until its files were acknowledged. A new tester showed that a producer which
reuses the name between two contacts then overwrites it, and loses it silently. An unrelated paused transfer also blocked it. That is
worse than the wrong order, so the change was undone. A fix needs a durable dependency between transfers in the spool.
`test_marker_with_contents_is_released_after_its_file` is expected to fail.
