# Bug 1520: another user's `send --move` on FAT missed a write in place

**Found.** From a lead of the tester of the clients, a model. The command did not notice a writer that came and left within FAT's 2 s. After the read, such a write would be removed with the file.

**Cause.** Without a lease, only the timestamps showed a writer between two checks, except on tmpfs and ramfs.

**Fix.** The command also watches for a leaving writer if the file's change time is a multiple of 10 ms, as on FAT, exFAT and JFFS2.

**Cost.** One inotify watch for each such file while it is sent, also by a watch (see bug 1521). If none is left, the file is refused and stays.

**Test.** `test_move_without_a_lease_notices_a_write_within_one_tick_of_fat`, which emulates FAT's status with a preloaded library.
