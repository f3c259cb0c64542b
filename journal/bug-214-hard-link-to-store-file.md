# A hard link to a store's file is sent

**Found by** the tester of the guards, a model. `send` accepted hard links to a release and to a ledger record.

**Cause.** Linux cannot list the names of an inode, and `send` searches only its satellite's own directories for other links.

**Fix.** A directory store gives each new file and record the extended attribute `user.crossflow`, a hash of its inode's identity. A file
that has its own, and several links, is refused. A rule on the link count and the owner was rejected: it refuses every `cp -al` snapshot if producer and store share a user.

**Cost.** Two system calls for each stored file and record; not measured. A release that is renamed out of the store is refused if it is then linked.

**Test.** `test_hard_link_to_a_released_file_is_refused` in `tests/system/test_send_integrity.py`.

**Open.** A file has no attribute if an earlier version stored it, a backup dropped it, or the volume has none. Nor has a file of another
node's spool. Its inode then equals that of a user's snapshot, and only a search of the whole volume, which the sender may not read, would
find the other name. Whoever sends such a link can already read the file, and removing the link removes no data.
`test_hard_link_to_a_file_of_an_earlier_version_is_refused` is expected to fail.
