# A file of version 0.1.0 that was resolved as lost was never delivered

- **Found by:** the tester of the operator's tools, a model.
- **Symptom:** `deliver` exited with 0 without a copy.
- **Cause:** the import logged the release before its publication, and the delivery passed it as taken.
- **Fix:** the resolution leaves a record in `late-releases`, which the delivery moves to its retry queue once the file is published.
- **Cost:** one listing for each retry pass.
- **Test:** `test_format_1_release_that_is_published_after_its_log_entry_is_delivered`.
