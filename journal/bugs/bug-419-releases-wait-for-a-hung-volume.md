# The `releases` commands waited silently for a hung volume

- **Found by:** the review of the journal, by a model.
- **Symptom:** a command neither ended nor printed anything.
- **Cause:** a file system call has no timeout.
- **Fix:** a thread samples the process's other threads in `/proc`. It warns once one has stayed in a file system call for 10 s without
  running. After 60 s, a command without `--follow` exits with 4, or [after 30 minutes](bug-1292-hung-sync-blocks-a-command.md) if the call is a sync.
- **Rejected option:** a wrapper of the file system. It would miss the destination, and the code that uses system calls directly.
- **Cost:** one thread that wakes every second.
- **Tests:** `test_hung_store_is_reported`.
