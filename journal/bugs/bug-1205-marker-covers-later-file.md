# Bug 1205: a marker covered a file that was begun in the same clock tick

**Found.** By the tester of the clients, a model. A producer wrote `.done` and at once the header of its next file, which was released alone in 1 to 4 of 8 batches.

**Cause.** Equal timestamps counted as a marker that follows its file. They usually are.

**Fix.** The order of the events decides between equal timestamps. If the file is later, that is saved for later scans and starts.

**Cost.** A file that is renamed after its marker now waits also within one tick.

**Tests.** `test_events_order_a_marker_and_a_file_of_one_clock_tick` and `test_order_of_a_marker_and_a_file_outlasts_a_stop`.

**Open.** While the node is down, or before it watches a new directory, both orders leave the same timestamps and no event. A crash within a second of the file also loses the order. Making such a file wait
would strand the last file before nearly every marker. `test_marker_does_not_cover_a_later_file_of_an_unwatched_directory` is expected to fail.

**A failed attempt.** A build let a marker cover no file of its clock tick unless events had ordered the two. That test passed. But of 50 new directories with a file and then a marker,
only 21 were sent, instead of 50, and `test_marker_whose_event_was_dropped_covers_a_file_of_its_clock_tick` failed.
