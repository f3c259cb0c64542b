# A follower did not retry the files of a slow second bucket

- **Found by:** the tester of the store's fixes, a model. It is a regression of the [third fix of 1096](bug-1096-hung-destination-or-second-store.md).
- **Symptom:** if a probe of the bucket took over 5 s, a queued file had not arrived after 7 minutes. The previous version delivered it.
- **Cause:** each batch of retries started a new probe, which timed out. The next read of the log took its late success.
- **Fix:** a batch probes a store only if the previous read of that store failed, or before the first read. The fix of 1096 stays, because a hung bucket is more likely than such a slow one.
- **Cost:** a bucket that hangs between a read and the next batch blocks that batch, like a request in flight. A retry that is due while a probe is overdue waits for the next round,
  which follows a read of the log: with 5.5 s for each request, the tester's case passes after almost 6 minutes.
- **Test:** `test_retry_follows_a_successful_read_of_a_store_whose_next_probe_times_out`.
