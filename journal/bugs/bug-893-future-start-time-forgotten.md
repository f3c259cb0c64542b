# A future start time was forgotten

- **Found by:** the tester of the fixes of the tools, a model.
- **Symptom:** the next run without `--since` read the whole log.
- **Cause:** no cursor was saved, and an absent option meant the epoch.
- **Fix:** `deliver` uses the stored time, and `list` saves the time in its cursor file.
- **Cost:** earlier versions refuse such a cursor file.
- **Test:** `test_run_without_a_start_time_continues_the_first_run`.
