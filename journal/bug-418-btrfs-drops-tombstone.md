# Btrfs dropped a tombstone in a power loss

**Found by.** The tester of the store, a model.

**Symptom.** A publication needed an operator after a power loss.

**Cause.** After a sync of only the target directory, the log replays the rename without its whiteout.

**Fix.** The node syncs the tombstone's directory first. A tenant's own sync can still precede that one; the result is then an
unresolved publication, and no loss.

**Cost.** One sync.

**Tests.** `CommittedContentTest.TombstoneIsSyncedBeforeTheDirectoryOfTheTenant` checks the order.
No test in CI cuts the power of a Btrfs volume. The tester's script with a loop device passes.
`CommittedContentTest.CrashBetweenTheRenameAndItsTombstoneNeedsNoOperator` shows the remaining case, and is expected to fail.
