# A wrong second store stops the start of `releases deliver` (open)

- **Found by:** the tester of the histories, a model.
- **Symptom:** the command exits with 2, so the first store's files wait too. Nothing is lost.
- **Cause:** the start tolerates a failed store, but not one that was created at another position.
- **Not fixed:** only the log's reader repeats the check. Retries and removals would use the wrong store's ledger, which trades a delay for a risk of loss.
- **Cost:** none.
- **Test:** `test_wrong_second_store_delays_no_file_of_the_first`, which is expected to fail.
