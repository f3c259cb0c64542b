# `deliver` repeated every file during a restore

- **Found by:** the tester of the operator's tools, a model.
- **Symptom:** a running process resumed before its records were extracted.
- **Cause:** an absent cursor counted as a first run.
- **Fix:** a process waits for a cursor that it has seen, until the record is back or the store is adopted.
- **Second fix:** a marker beside the names of the log's chains shows a new process that a cursor has existed. A restore that has reached
  the log therefore has the marker, except while it extracts that one directory.
- **Third fix:** the retry queue can return before `deliveries/`. This was argued to be undecidable, because a marker would have to be restored no later than
  the queue's entry. A second reader, a model, found the hole: the entry itself can be the marker. It now says that its file has a copy record, and the
  retry waits while that record and its successors are absent.
- **Still open:** a file that was published, but neither queued nor passed by the cursor when the backup was made. Without its records, the partly
  extracted store equals a complete backup from just before that copy, which must be delivered. Only the cursor is known to be back, so it would have to be
  rewritten before each publication. The same holds if a gap of the partly extracted log leads to a file.
  `test_interrupted_delivery_that_resumes_during_a_restore_repeats_no_file` is expected to fail.
- **A failed attempt:** a copy waited while the tenant had a cursor but no directory of records. That passed the open test, but
  `test_retry_that_starts_during_a_restore_repeats_no_file` then delivered nothing after a failed first copy, which leaves the same state. It also misses a partly extracted directory.
- **Cost:** one more read for each step, two for each failed try, and one write for each failed file with a copy. If a backup has the entry but not the
  record, the file needs `--again`.
- **Tests:** `DeliveryLoopTest.DeliveryWaitsWhileARestoreLacksItsRecords`, `test_delivery_that_starts_during_a_restore_repeats_no_file`,
  `test_retry_that_starts_during_a_restore_repeats_no_file` and `test_repetition_of_a_retried_file_outlasts_a_failed_copy`.
