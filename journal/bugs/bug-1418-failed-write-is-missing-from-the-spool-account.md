# Bug 1418: the checker omitted an upload whose write failed

- **Found by:** `simulate-faults --seed 720722`.
- **Symptom:** row 2 "was refused although the spool had space" at 8.91 s, with 382,867 of 450,000 bytes in use.
- **Cause:** the checker's account was false, and the spool was right. Rows 1, 16 and 20 held 277,905 bytes. The other 104,962 bytes were the reservation
  of row 19, which was written to a slow disk from 8.70 s. The disk became full at 9.40 s, and the upload failed with ENOSPC at 9.81 s.
  The checker assumed that no refused attempt had ever held space.
- **Fix:** an attempt that ends with "No space left on device" counts from its start to its end, with no margin, unless its file is already counted.
  It must overlap a full disk, because a reviewer found that a spurious ENOSPC could otherwise explain itself. A refusal at admission still counts for nothing.
- **Cost:** none in the product. The checker depends on the text of ENOSPC; another text would cause a false violation, not hide one.
- **Tests:** `UploadOccupiesTheSpoolUntilItsWriteFails`, `FailedWriteWithoutAFullDiskDoesNotExplainItself` and `FailedWriteOfACountedFileAddsNoLoad`.
