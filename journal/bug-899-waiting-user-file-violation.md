# A user's waiting file caused a false violation

- **Found by:** the tester of the fixes of the tools, a model.
- **Symptom:** a finite `emulate` reported promise 5.
- **Cause:** it listed the satellites' transfers only after a foreign decode.
- **Fix:** it always lists them at the end. Promise 3 is still reported if the source is down by then.
- **Cost:** one listing for each satellite.
- **Test:** `test_user_file_is_no_violation`.
