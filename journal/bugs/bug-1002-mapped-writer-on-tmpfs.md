# Bug 1002: a move without a lease missed a mapped writer on tmpfs

**Found.** By a developer, a model, while reading. In a test, `send --move` of another user's file then did not notice a write between two
checks. After the read, such a write would be removed unsent.

**Cause.** Without a lease, the client asks the node for writers at a few instants, and relies on the change time in between. On tmpfs, a
write to a mapped page that was first read changes no timestamp.

**Fix.** There, the guard also watches the inode for `IN_CLOSE_WRITE`, which needs only read access and is sent when a mapping ends.

**Cost.** One inotify instance for each such file while it is moved. Without one, the file stays.

**Test.** `test_move_without_a_lease_notices_a_mapping_on_tmpfs`.
