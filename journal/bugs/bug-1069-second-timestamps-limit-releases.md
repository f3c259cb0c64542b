# Timestamps in seconds limited the release rate

**Found by.** The second tester of the store's fixes, a model.

**Symptom.** On ext4 with inodes of 128 bytes, 150 files of 1 MB took 25 s instead of 3.5 s.

**Cause.** Since bug 1062, a read-back waits until the clock has passed the file's modification time. A small file is written and read back
in one job, so each job slept.

**Fix.** The writer of a small file sets such a time back by one second before the read-back. Any later write still changes it. Large files
keep the wait, because several nodes share them, and one could hide a write from another.

**Cost.** One `statx` for each small file. On such a volume, its modification time is one second early.

**Test.** `TimestampResolutionTest.ReleasesSeveralFilesWithinOneTimestamp`.
