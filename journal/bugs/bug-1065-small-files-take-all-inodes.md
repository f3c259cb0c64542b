# Small files took the last inode of a store

**Found by.** The second tester of the clients' histories, a model.

**Symptom.** `deliver --remove-after` could not create its records, so it never freed the store.

**Cause.** Only blocks were reserved. By reading, the permanent mark of each refused file also used the reserve.

**Fix.** The reserve includes inodes, and is checked before a batch of small files gets its marks. A sixteenth of the tester's 2,048 inodes was too little,
because `deliver` records a whole page of the log before its first removal. So a small volume reserves half.

Half is not excessive: on 2,048 inodes, 138 files took 7.4 inodes each, and their delivery took 414 more, three each. So the reserve must be at least 29%.

**Cost.** Up to 16,384 unused inodes, and one `statvfs` for each batch.

**Test.** `test_small_files_leave_inodes_for_the_records_of_their_removal`.
