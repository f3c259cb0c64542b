# Bug 968: a failed duplicate write hides damage from the read-back

**Found** by `simulate-faults --catalog --seed 2113288` at d526716. It breaks promises 1 and 2, and the checker was right. It has not been
shown on real processes, where large reads bypass the page cache.

**Cause.** A trace of the simulated disk shows these steps for segment 1 of `row-22`:

1. The segment is written, synced and recorded.
2. A bit flips at offset 106,038, on disk and in the page cache.
3. A duplicate of the segment fails after 55,129 bytes, and so is not synced. It has repaired the bit in the page cache only.
4. The read-back passes, and the file is released. A power loss would restore the flipped bit.

The commit assumed that every byte of a recorded segment is synced. A crash before the duplicate's sync, or a failure of that sync, also
breaks that. After a failed sync, Linux keeps the pages readable, and no later sync stores them. The ledger's directory store had the
same fault, which no seed had shown.

**Fix.** With a catalog, the content is synced after the check of its change time and before its link. An upload whose sync fails with an
I/O error is removed. The ledger's store skips a segment whose marker exists. The catalog's store would need a query for each segment to do that.

**Cost.** With a catalog, one `fdatasync` of a clean file for each large file, and the retransmission of the file after an I/O error of a
sync. With a ledger, one `stat` for each segment. Counted, not timed.

**Tests.** Both cases of `DuplicateSegmentTest`, and `StagedContentTest.ReleaseIsDurableAfterAPartialDuplicateWrite` and
`ReleaseIsDurableAfterAFailedSyncOfADuplicateWrite`, failed before the fix. The seed is in `FailingSeedTest`.

**What remains.** By reasoning, not reproduced; each also needs damage to the staged bytes. With a ledger, two concurrent writers of one
segment can both find no marker, so damage between the sync of one and the failed write of the other stays hidden. With a catalog, the same holds
if the removal after a failed sync also fails, or the node crashes before it.
