# A hard link to a store's file is sent

**Found by** the tester of the guards, a model. `send` accepted hard links to a release and to a ledger record.

**Cause.** Linux cannot list the names of an inode, and `send` searches only its satellite's own directories for other links.

**Fix.** A directory store gives each new file and record the extended attribute `user.crossflow`, a hash of its inode's identity. A file
that has its own, and several links, is refused. A rule on the link count and the owner was rejected: it refuses every `cp -al` snapshot if producer and store share a user.

**Cost.** Two system calls for each stored file and record; not measured. A release that is renamed out of the store is refused if it is then linked.

**Test.** `test_hard_link_to_a_released_file_is_refused` in `tests/system/test_send_integrity.py`.

**Second round.** A file has no attribute if an earlier version stored it, a backup dropped it, or the volume has none. Nor has a file of another
node's spool. But all of them belong to the nodes' user. If that is a system account, as in the packaged service, each of its files with several links is now refused.
That also stops a tenant that may link a file which it cannot read (`fs.protected_hardlinks=0`) from having a watch send it.
It costs a producer that runs as that account its hard links. Test: `test_hard_link_to_an_unmarked_file_of_the_service_account_is_refused`.

**Open** if the nodes run as root, as a login user or as different users. Two attempts failed:

| Attempt | Result |
| --- | --- |
| The same rule for every user of a node | It passes the test below, but three tests that send an ordinary file with two names fail. Such a user also owns ordinary files, and a watch would never send them |
| A search of the volume for the other names | `find / -xdev -samefile` took 6.4 s for 550,000 inodes. Each new link needs a new search, and the sender may not read every directory |

`test_hard_link_to_a_file_of_an_earlier_version_is_refused` is expected to fail.
