# An unconfirmed command kept its key

- **Found by:** the tester of the fixes of the tools, a model.
- **Symptom:** after it had succeeded, the same command did nothing.
- **Cause:** only a confirmed response removed the key.
- **Fix:** if the key returns that command as finished, the page submits a new one.
- **Cost:** one more request in that case.
- **Test:** `test_second_log_request_runs_after_the_first_has_succeeded`.
