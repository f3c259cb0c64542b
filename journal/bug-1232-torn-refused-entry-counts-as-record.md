# Bug 1232: the fault checker takes the torn entry of a refused attempt for a record (open)

**Found.** By fault seed 714862: `row 5 of sat-0 is accepted, but neither intact in its spool nor durable in the store`.

**How it shows.** Write errors tore an append of row 5 and prevented its removal, so the spool refused the file. The torn entry stayed
after the commit marker of `e1cd424193c6ad9d-480.pack`. A later attempt was accepted into `c60ec5c911ab6cb3-51040.pack`. The operator
then deleted that pack and the index, which destroyed the content and both records of the acceptance. The next start did not know the file.

**Cause.** `collect_evidence()` counts every parsable description as a record, so the checker requires a `failed` transfer.
Recovery drops a torn entry after the last commit marker as an interrupted write.

**Why recovery is unchanged.** If the client never repeats the refused attempt, and the operator deletes the index, the same torn entry is
the only trace of the file. That history requires no transfer, so recovery cannot answer both as the checker demands. Repeating the failed
truncation before later acceptances would remove this seed's entry, but not one whose truncation keeps failing; it was not built.

**Proposed fix.** In `collect_evidence()`, skip a torn entry that follows the last commit marker and that the index does not name.
That relaxes the checker, so it needs an independent review, and is not applied.

**Cost.** None.

**Test.** `test_torn_entry_of_a_refused_attempt_is_no_record_of_a_deleted_file`, expected to fail.
