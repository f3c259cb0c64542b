# Bug 1032: a replaced entry kept its pack

**Found.** By a developer, a model. A probe with damage, replacements and kills left a pack without entries in an empty spool.

**Cause.** A replacement erases the failed copy's entry, but the index names that record until its next compaction. A start reserved the
record's range in the pack, and released it only if the entry was still there. About 1 MiB stayed allocated, and nothing was lost.

**Fix.** A start releases the range of every record that another one with the same manifest has replaced.

**Cost.** None.

**Test.** `CopyReplacementTest.ReplacedEntryKeepsNoPackAfterARestart`.
