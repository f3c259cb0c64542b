# `deliver` repeated every file during a restore

- **Found by:** the tester of the operator's tools, a model.
- **Symptom:** a running process resumed before its records were extracted.
- **Cause:** an absent cursor counted as a first run.
- **Fix:** a process waits for a cursor that it has seen, until the record is back or the store is adopted.
- **Still open:** a process that starts during the extraction, or a cursor that returns before `deliveries/` or the log. A partly extracted
  store equals a complete backup of an earlier state.
- **Cost:** one more read for each step.
- **Tests:** `DeliveryLoopTest.DeliveryWaitsWhileARestoreLacksItsRecords`. `test_delivery_that_starts_during_a_restore_repeats_no_file` is
  expected to fail.
