# An S3 server that replies before its sync can lose acknowledged files

**Found by.** The project's own journal. The bug is open.

**Why no fix is possible.** The S3 API has no request that forces or reports a sync. Until its power fails, a server that keeps an object in memory
gives the same replies as one that has synced it, including every read-back, and no delay bounds how long it may do so. A node must sign a receipt for
the second server, so it signs one for the first. The history detects the loss afterwards, when the satellite's copy is gone. The manual lists which servers sync.

**Second reading.** The proof holds. Keeping the satellite's copy for a time after the receipt would help only with servers that sync within that time.

**Cost.** None.

**Test.** `ReleaseSurvivesThePowerLossOfAServerThatRepliesBeforeItsSync` is expected to fail.
