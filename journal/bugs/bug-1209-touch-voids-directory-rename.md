# Bug 1209: `touch` voided the rename of a directory

**Found.** By the tester of the watch's fixes, a model. After `mv pass.tmp pass && touch pass/*`, most files waited forever.

**Cause.** The fix of bug 1204 took any later modification time for a write.

**Fix.** A file that was born before the rename, and whose access and modification times are equal, was touched.

Without birth times, a touched file has the timestamps of a new one. On a local volume, the events of the ignored directory then show that it was neither created nor written later.

**Cost.** Without those events, a write that is followed by a `touch` does not void the rename (bug 1213).

**Tests.** `test_only_a_write_voids_the_rename_of_a_directory` and `test_touch_without_birth_times_does_not_void_the_rename_of_a_directory`.

**Open** with neither birth times nor events. `write d.tmp/x; mv d.tmp d; touch d/x` must send the file, and `mv d.tmp d; write d/x; touch d/x` must not. Both give the same events and the same three
timestamps of the file. The directory's own times do not name the entry that has changed them. The file waits, and the second test's last case is expected to fail.
