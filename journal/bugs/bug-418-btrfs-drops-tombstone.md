# Btrfs dropped a tombstone in a power loss

**Found by.** The tester of the store, a model.

**Symptom.** A publication needed an operator after a power loss.

**Cause.** After a sync of only the target directory, the log replays the rename without its whiteout.

**Fix.** The node syncs the tombstone's directory first. A tenant's own sync can still precede that one; the result is then an
unresolved publication, and no loss.

**Cost.** One sync.

**Failed attempt.** For the remaining case, which NFS and overlayfs share, a claimed workspace without its directory `release` counted as
published. The expected failure passed, but a file that was removed from its workspace before the rename got a receipt, as did a file that
changed during the rename (`WriteDuringTheRenameGivesNoReceipt`). Once the tenant has taken the file, both histories leave a claim, an
intent and no tombstone, and they need opposite answers. So the node asks the operator.

**Second failed attempt.** overlayfs refuses `RENAME_WHITEOUT`, but accepts `RENAME_EXCHANGE`. In a trial, an exchange with a placeholder file left that file as an atomic
tombstone, and a repeated exchange was refused. But the placeholder must exist at `TENANT/FILE_ID` first, and stays after a crash. A tenant would take it for the
release, which breaks the promise that the name appears complete by one rename. NFS supports neither flag.

**Tests.** `CommittedContentTest.TombstoneIsSyncedBeforeTheDirectoryOfTheTenant` checks the order.
No test in CI cuts the power of a Btrfs volume. The tester's script with a loop device passes.
`CommittedContentTest.CrashBetweenTheRenameAndItsTombstoneNeedsNoOperator` shows the remaining case, and is expected to fail.
