# Bug 1209: `touch` voided the rename of a directory

**Found.** By the tester of the watch's fixes, a model. After `mv pass.tmp pass && touch pass/*`, most files waited forever.

**Cause.** The fix of bug 1204 took any later modification time for a write.

**Fix.** A file that was born before the rename, and whose access and modification times are equal, was touched.

**Cost.** A write that is followed by a `touch`, both before the listing, does not void the rename. Without birth times, a touched file has the timestamps of a new one, and still waits.

**Test.** `test_only_a_write_voids_the_rename_of_a_directory`.
