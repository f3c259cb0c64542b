# Bug 1501: the `chmod` of a marker covered a later file

**Found.** By the tester of the watch's fixes, a model, while reading, and reproduced by a developer, a model. A marker, a file in the same clock tick, and a `chmod` of the marker released that file.

**Cause.** Every `IN_ATTRIB` of a marker counted as its renewal, because `utimensat` causes no other event. That erased the order of bug 1205.

**Fix.** The event renews a marker only if its modification time equals its change time.

**Cost.** One `statx` for each such event.

**Test.** `test_chmod_of_a_marker_covers_no_later_file`.

**Open** if the `chmod` falls into that tick too. It then gives the event and the timestamps of `utimensat`, which must cover the file, as Python's `Path.touch()` expects. The test's last case is expected to fail.
