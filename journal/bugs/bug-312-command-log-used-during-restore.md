# Confirmed commands fail during the restore of a complete backup

**Found by** the tester of the operator's tools, a model. The archive had `commands/` after the history.

**Cause.** A ground node took an absent or incomplete log for a lost one, failed its commands and began a new log.

**Fix.** If the log of the same store has gaps or ends earlier than it did, the node treats it as unavailable and appends nothing, for up to an hour. `store adopt` or a
restart ends the wait. Without a limit, a log that is really lost would stop all commands, because `store adopt` does not apply to an otherwise complete store.

**Cost.** One more read for each append. A node that starts during the extraction cannot know of the log, so the manual restores into another directory first.

**Test.** `OperationsTest.ConfirmedCommandWaitsForTheRestoreOfTheLog`.
