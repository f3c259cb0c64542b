# A damaged log entry hid an undelivered file

- **Found by:** the tester of the clients, a model.
- **Symptom:** one run reported the gap. The exit code and the backlog were then 0, and the intact file was never delivered.
- **Cause:** the cursor passed the gap, and nothing recorded it. A damaged name or tenant was not noticed at all.
- **Fix:** before a cursor passes a gap, the releases that the ledger has and the log lacks enter its queue. This applies to the delivery
  and its delayed tasks, and `backlog` counts them. A release is delivered as the ledger describes it, and a foreign tenant counts as a gap.
- **Cost:** one ledger read for each file. Each gap costs a pass over the log, and memory for the file IDs of the ledger.
- **Tests:** `test_file_of_a_damaged_log_entry_is_delivered_and_removed` and `test_ledger_corrects_a_field_that_is_damaged_in_the_log`.
