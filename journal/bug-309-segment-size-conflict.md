# Bug 309: another segment size made a repetition a conflict

**Found.** By the testers of the spool and the history, both models. After a change of `min_segment_bytes`, the same
`send` exited with 6.

**Cause.** The manifest hash covers the segment size, and a repetition used the present setting.

**Fix.** A record stores its segment size, and a repetition uses it. An open record of an earlier version has it in its
manifest. **Still open:** a satellite without the record, or with a final record of an earlier version, computes another
hash. Stored ledger records have that hash, so its definition cannot change.

**Cost.** One optional field in each record.

**Test.** `RepeatedIdTest.ChangedSegmentSizeIsNoConflictBeforeOrAfterTheReceipt`.
`OtherSegmentSizeIsNoConflictWithoutARecord` is expected to fail.
