# A tenant's copy was refused as a store's file

**Found by.** The second tester of the store's fixes, a model.

**Symptom.** `send` refused a `cp -a` copy of a release after a snapshot had given it a second link.

**Cause.** The mark of bug 214 had no value, and a copy keeps extended attributes.

**Fix.** The mark holds 32 bits of a hash of the inode number and the birth time, and counts only on that inode.

**Cost.** One `statx` for each stored file and record. The files of a restored or moved store count as unmarked.

**Test.** `test_hard_link_to_a_released_file_is_refused`.
