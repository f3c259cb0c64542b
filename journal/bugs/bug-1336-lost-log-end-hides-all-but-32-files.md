# Delivery found only 32 files of a lost log end

- **Found by:** the tester of the delivery fixes, a model.
- **Symptom:** with its ground node stopped, the other files of the lost entries were neither delivered nor counted by `backlog`.
- **Cause:** only a tenant's last 32 releases were compared with the history, and one entry can have 64.
- **Fix:** the comparison doubles its range for as long as that finds more. It also does, up to 512 releases, until it covers eight log positions,
  because a large job can follow the lost one in the history; that hid the loss in one of six runs.
- **Cost:** further reads of the history and the ledger, after a loss or a burst: up to 2,000 reads a comparison, 16 at once on S3. Counted.
- **Tests:** `test_lost_last_entry_is_found_behind_the_history_of_a_large_job` and `test_all_files_of_a_long_lost_end_are_delivered_without_their_ground_node`.
