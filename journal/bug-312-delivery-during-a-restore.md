# `deliver` repeated every file during a restore

- **Found by:** the tester of the operator's tools, a model.
- **Symptom:** a running process resumed before its records were extracted.
- **Cause:** an absent cursor counted as a first run.
- **Fix:** a process waits for a cursor that it has seen, until the record is back or the store is adopted.
- **Second fix:** a marker beside the names of the log's chains shows a new process that a cursor has existed. A restore that has reached
  the log therefore has the marker, except while it extracts that one directory.
- **Still open:** the cursor and the retry queue can return before `deliveries/`, and an unfinished delivery then repeats. The partly extracted
  store with a queue entry and no record equals the complete store after a copy that failed before its first record, which must be retried.
  A marker cannot separate them, because each record of a file would need one that is restored no later than the queue's entry.
- **Cost:** one more read for each step.
- **Tests:** `DeliveryLoopTest.DeliveryWaitsWhileARestoreLacksItsRecords` and `test_delivery_that_starts_during_a_restore_repeats_no_file`.
  `test_retry_that_starts_during_a_restore_repeats_no_file` is expected to fail.
