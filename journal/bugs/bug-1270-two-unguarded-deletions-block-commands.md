# Two unguarded deletions block an older ground node

**Found by** the tester of the fixes to the commands, a model. [Bug 1165](bug-1165-guarded-deletion-blocks-an-older-ground-node.md) remained if an older ground node without its store sent two deletions.

**Cause.** The satellite timed only one deletion, so each reset the other's timeout.

**Fix.** It keeps a timeout for each command ID.

**Cost.** Memory for about 1,024 timeouts.

**Test.** `UnguardedDeletionStartsOnlyAfterTheRunningCopyAndItsTimeout`.
