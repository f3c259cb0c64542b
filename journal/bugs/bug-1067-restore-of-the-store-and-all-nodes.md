# A file ID is released again after a restore of the store and all nodes

**Found by.** The project's own journal. The bug is open.

**Why no fix is possible.** Take a snapshot of every disk while a satellite holds an unreleased file. In one history the fleet loses power at that
instant. In the other it releases the file, the tenant takes it, and every disk is restored from the snapshot. All nodes then start with the same state, at the
same time. The first history requires a release without an operator, and the second forbids it. Only the tenant knows the difference, and can
discard a repeated file ID.

**Second reading.** The proof holds. A clock cannot help, because the power loss can last as long as the other history.

**Cost.** None.

**Test.** `NeverRepeatsReleaseAfterARestoreOfTheStoreAndAllNodes` is expected to fail.
