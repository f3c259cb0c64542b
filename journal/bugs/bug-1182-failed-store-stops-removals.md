# A failed second store stopped the removals in the first

- **Found by:** the tester of the clients' record, a model. The fix of 1084 was incomplete.
- **Symptom:** while the second store was unmounted, `deliver --remove-after` freed nothing in the working store.
- **Cause:** all delayed tasks waited, because the failed store's files would seem to be gone.
- **Fix:** the removal continues, and skips the log and the queue entries of each failed store. It needs the same proof of a copy as before.
- **Unchanged:** the expiry of records and `product.incomplete` wait, because a product can span stores.
- **Cost:** none.
- **Tests:** `test_failed_store_delays_only_its_own_files` and `test_queued_removal_waits_for_its_failed_store`.
- **Follow-up:** a tester, a model, found that one run without `--follow` removed only about 2,000 of 12,000 files, because the failed
  store's error ended it. The run now continues while removals remain. The tester's script with 24,000 files passes.
  `DeliveryLoopTest.RemovalsFinishBeforeTheErrorOfAFailedStore` covers it.
