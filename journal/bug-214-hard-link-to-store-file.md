# A hard link to a store's file is sent (open)

**Found by** the tester of the guards, a model. `send` accepted hard links to a release and to a ledger record.

**Cause.** Linux cannot list the names of an inode, and `send` searches only its satellite's own directories for other links.

**Fix.** None, and none was built. A satellite does not know where a store is. Refusing every file with several links would refuse ordinary snapshots, and an extended
attribute would miss all existing files. Whoever sends the link can already read the file, and removing the link removes no data.

**Cost.** None.

**Test.** `test_hard_link_to_a_released_file_is_refused` in `tests/system/test_send_integrity.py`, which is expected to fail.
