# Bug 822: a damaged backup of a pack overwrote intact entries

**Found.** By the fixer of the spool, a model, while listing the overwrites for bug 112.

**Cause.** A start copied a restored version of a pack over the present one, without comparing them.

**Fix.** An entry that is intact in the present pack stays.

**Cost.** None.

**Test.** `SpoolVolumeTest.DamagedBackupOfAPackDoesNotOverwriteAnIntactEntry`.
