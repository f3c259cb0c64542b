# Bug 1608: the removal of a restored file reads it (open)

**Found.** By the fourth tester of the store's fixes, a model. In a restored or moved directory store, `--remove-after` read 100 MB to remove a file of 100 MB.
By reading, the tenant's new files wait meanwhile.

**Cause.** The fix of bug 1300 hashes the file, because its proof lets a satellite delete the last other copy.

**Still open.** A damaged file can have the name and size of the intact one, as in `test_removal_from_a_restored_store_proves_only_an_intact_file`, so no proof is safe
without the read. Writing no proof was the previous behavior, in which listings and `usage` omitted delivered files. That is worse than one read.

**Cost.** None beyond that of bug 1300.

**Test.** `test_removal_from_a_restored_directory_reads_no_content` is expected to fail.
