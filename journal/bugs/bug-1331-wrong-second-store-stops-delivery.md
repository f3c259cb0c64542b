# A wrong second store stopped the start of `releases deliver`

- **Found by:** the tester of the histories, a model.
- **Symptom:** the command exits with 2, so the first store's files wait too. Nothing is lost.
- **Cause:** the start tolerates a failed store, but not one that was created at another position.
- **Fix:** the start checks only the first store. A wrong later one counts as failed, like an absent one. Retries skip it, and removals and products check its
  position before they trust an absent record.
- **Cost:** a follower with a wrong later store warns instead of exiting. A single run still exits with 2, after the first store's files.
- **Tests:** `test_wrong_second_store_delays_no_file_of_the_first` and `test_replacement_in_a_failed_store_is_no_further_member`.
