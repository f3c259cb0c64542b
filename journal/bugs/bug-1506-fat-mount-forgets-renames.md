# Bug 1506: a new mount of a FAT volume voided the saved renames

**Found.** By the tester of the clients, a model. Renamed files that a full spool had delayed waited for an operator after a reboot.

**Cause.** The saved declaration names the inode number, which FAT assigns when it loads the file.

**Fix.** A file with FAT's timestamps gets a second record, with the birth time instead. That still tells a replacement from the renamed file.

**Cost.** One `statx` for each check of such a file, and 32 bytes for its declaration.

**Test.** `test_rename_outlasts_a_new_mount`. The tester's script passes on the real driver.
