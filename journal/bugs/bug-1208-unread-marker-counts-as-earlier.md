# Bug 1208: a marker whose event was not read counted as earlier than its file

**Found.** By the tester of the watch's fixes, a model. A producer wrote `NAME` and `NAME.done` during a stop or an overflow, and the file was never sent.

**Cause.** The fix of bug 1205 gave such a marker the event number 0, which precedes every other, and saved that order.

**Fix.** Only an event shows that a marker is earlier. With timestamps in whole seconds, a marker stays pending for 2.1 s, so that its event is still known.
An overflow keeps the numbers, because forgetting an observed order could release a partial file.

**Cost.** That delay of a marker. If a marker is seen, then a file, and the marker's rewrite in the file's tick is missed, the file waits for the next marker.
The node sees the same without the rewrite, when the file is unfinished.

**Tests.** `test_marker_whose_event_was_dropped_covers_a_file_of_its_clock_tick` and `test_marker_covers_no_later_file_of_the_same_whole_second`.
