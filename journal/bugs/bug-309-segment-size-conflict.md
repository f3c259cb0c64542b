# Bug 309: another segment size made a repetition a conflict

**Found.** By the testers of the spool and the history, both models. After a change of `min_segment_bytes`, the same
`send` exited with 6.

**Cause.** The manifest hash covers the segment size, and a repetition used the present setting.

**Fix.** A record stores its segment size, and a repetition uses it. An open record of an earlier version has it in its
manifest.

A satellite without the record computes another hash, and stored ledger records fix the hash's definition. So the ground adds an entry to the
receipt of a conflict: the digest of the released file's manifest without its segmentation. The source compares that with its own manifest.
Sending the source's digest in the query was rejected, because queries are unsigned, so a relay could have obtained a false receipt.

**Cost.** One optional field in each record, and 33 bytes and a read of the manifest for each conflict. If an earlier version has recorded the
receipt, a repetition with other metadata is accepted and then becomes `conflict`, instead of being refused at once.

**Test.** `RepeatedIdTest.ChangedSegmentSizeIsNoConflictBeforeOrAfterTheReceipt`, `OtherSegmentSizeIsNoConflictWithoutARecord`,
`OtherSegmentSizeHidesNoOtherDifference` and `GroundDecidesForAnAcknowledgedRecordWithoutASegmentSize`.
