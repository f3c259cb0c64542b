# Bug 408: a spool on a full Btrfs volume never drained

**Found.** By the tester of the spool, a model. After a power loss the spool did not open. Beside a producer that took
every free block, it recorded no receipt.

**Cause.** On a copy-on-write volume, every write needs a new block, also into allocated space.

**Fix.** A start sends an entry that it cannot write again, and confirms no repetition of it. If the index lacks space,
the name of an empty file records a final state. Two attempts failed. Deleting first and recording later made a restart
report lost files, in 8 of 600 fault seeds. Erasing only the content freed nothing for 490 of 500 small files, probably
because the entry keeps their shared extent. **Still open:** a volume without space for a name, once the reserve is gone too.
Freeing the content first would not help: on a 128 MiB Btrfs volume whose data and metadata space another program had exhausted, no name could be created
even after all content was deleted. In that one run, the spool's 20 files still drained.

A spool of 0.1.0 wrote each entry before it could send the file, so it never drained without a free block. The migration now holds
up to 16 MiB of such entries in memory, while the old database keeps them durable. Their outcomes need no record, because the ground repeats
them. A client's change first writes the entry, or fails.

**Cost.** An earlier version ignores these names, and asks the ground again.

**Test.** `SpoolVolumeTest.FullCopyOnWriteVolumeDrainsWithoutAReserve` and
`FullCopyOnWriteVolumeOpensWithoutTheIndexButConfirmsNothing`. `SpoolMigrationTest.ServesAFileOnAFullVolume` and the two
tests after it. `ReceiptNeedsNoMetadataSpaceOnACopyOnWriteVolume` is expected to fail.
