# Delivered and purged files stayed in the retry queue

- **Found by:** the tester of the delivery's fixes, a model. These were regressions of the fixes of 1092 and 1090.
- **Symptom:** each run exited with 1, and the backlog counted files that the tenant had.
- **Cause:** the purge's queue removed the `.finished` record of a named file before the cursor reached it. The audit after an adoption
  queued each release that the ledger had lost, even without content.
- **Fix:** the purge runs only while the delivery is at the end of the log. The audit locates the content with the log's record.
- **Cost:** records expire later during a backlog. Content is removed as before.
- **Tests:** `DeliveryLoopTest.NamedFileIsNotPurgedBeforeTheCursorPassesIt` and `test_adoption_queues_no_removed_file_whose_ledger_record_is_lost`.
