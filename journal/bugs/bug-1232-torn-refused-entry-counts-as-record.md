# Bug 1232: the entry of a refused attempt stays in its pack

**Found.** By fault seed 714862: `row 5 of sat-0 is accepted, but neither intact in its spool nor durable in the store`.

**How it showed.** Write errors tore an append of row 5 and prevented its removal, so the spool refused the file. The torn entry stayed
after the commit marker. A later attempt was accepted into another pack. The operator then deleted that pack and the index. The checker
counted the torn entry as a record and required a `failed` transfer, but recovery drops it as an interrupted write.

**Cause.** The spool tried the truncation only once. For the same reason, a refused file whose entry was intact came back at the next start,
even after days of a working volume.

**Fix.** The spool remembers where the refused entries of a shared pack begin, and each check of its volume repeats the truncation until it
succeeds. A pack whose removal fails keeps its name, so that the repetition finds it. The checker is unchanged.

**Remainder.** A refused entry still outlasts a process that ends before its volume works again. Recovery must drop it if it is torn:
if the client never repeats the attempt, the same bytes belong to no transfer.

**Cost.** One truncation and sync for each check while such an entry exists.

**Tests.** `RefusedEntryTest.RefusedFileIsRemovedOnceTheVolumeWorks` fails without the fix. `FailingSeedTest.RefusedAttemptLeavesNoRecord` runs the
seed, whose later random draws the fix also shifts.
