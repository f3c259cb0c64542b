# A file ID is released again after the loss of its record and its mark

**Found by.** The project's own journal. The bug is open.

**Cause.** A new mark proves that a file ID is new. If an operator deletes both the mark and the ledger record, only the history lists the ID, and
a node's index holds just the last million IDs that it has read there.

**Failed attempt.** The node searched the whole history for every ID with a new mark. The test then passed, but on the simulated disk a release took 0.2 ms
after 30 releases, 0.6 ms after 300 and 4.5 ms after 3,000. At that 1.4 µs for each earlier ID, every batch would take 1.4 s after a million releases,
and exceed the call timeout after 210 million. A store at the documented million releases a day would stop, so the change was undone.

**Rejected.** A complete index in memory needs 40 bytes for each ID, and the whole history at each start. A third record for each ID can be deleted
like the other two.

**Second reading.** This is a trade-off, and no proof. A durable index in each node's state would find old IDs in one read, but is a new component that
grows without limit. The test shows a second window: another node's release enters the index only at the next check, about 2 s later. Both need
two deletions inside `.crossflow/`.

**Failed attempt at the second window.** Before each commit, the node searched every chain's entries that its index lacked. The test then passed, but the
window only narrowed: a release precedes its history entry, so after a crash between the two the ID was still released again. Only the two deleted
records knew it. Over 50 rounds of single files without a check, the file system operations of a release rose from 98 to 133 with two nodes, and to 199
with four. On S3 each batch would wait for those reads. The change was dropped.

**Cost.** None.

**Test.** `NeverRepeatsReleaseThatLacksItsMarkAndItsIndexEntry` and `NeverRepeatsReleaseThatLacksItsMarkAndItsHistoryEntry` are expected to fail.
