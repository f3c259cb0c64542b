# Bug 1028: a backup overwrote a pack whose rename a power loss had undone

**Found.** By fault seeds 516249 and 518719 at 2462b38. A small file was accepted, the power failed, and a backup was copied over the spool.

**Cause.** A growing pack's name states its size, so that an older copy cannot replace it. Only a new pack's name was synced.

**Fix.** Each append syncs the directory before the acceptance. The rename to a pack's final name needs no sync of its own, because both names
stand for the same entries.

**Cost.** One more sync for each group of small files; throughput was not measured.

**Test.** `SpoolBackupTest.BackupCopiedOverTheSpoolAfterAPowerLossLosesNoNewerFile`.
