# A tenant's copy was refused as a store's file

**Found by.** The second tester of the store's fixes, a model.

**Symptom.** `send` refused a `cp -a` copy of a release after a snapshot had given it a second link.

**Cause.** The mark of bug 214 had no value, and a copy keeps extended attributes.

**Fix.** The mark holds 32 bits of a hash of the inode number and the birth time, and counts only on that inode.

**Cost.** One `statx` for each stored file and record. The files of a restored or moved store count as unmarked.

**Open.** A release that is renamed out of the store and then linked is refused. Its inode equals that of a release with one link from outside. A path in the
mark could separate them, but the sender may be unable to search that path, or see another mount there, and would then accept a link into the store.

**Tests.** `test_hard_link_to_a_released_file_is_refused`. `test_release_that_is_renamed_out_of_the_store_and_linked_is_sent` is expected to fail.
