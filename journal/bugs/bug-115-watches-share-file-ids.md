# Bug 115: two watches derived the same file ID

**Found.** By the tester of the clients, a model. Two cameras wrote equal frames with one name and capture time into their own
watched directories. The second frame was removed unsent.

**Cause.** The ID had the relative name, but not the directory.

**Fix.** It has the absolute path and the content hash (`file_ids.cpp`). So that no released file gets a second ID, a submission
first looks for the IDs of 0.2.0 in the history, and the first scan records that ID for every file of the old index. The position
of the watch in the configuration was rejected as its identity: removing one watch would give its IDs to the next.

**Cost.** Each watched file is read twice. A directory without `move` that gets a new path is sent again. A file of 0.2.0 that
neither the history nor the index has is sent again.

**Test.** `test_equal_files_of_two_watches_are_both_sent`, and `test_file_keeps_the_id_that_a_released_version_gave_it` for the
upgrade.
