# An unusable name had no fallback

- **Found by:** the tester of the clients, a model.
- **Symptom:** `orbit/. /scene` never reached MinIO, and a name below a nested mount failed with `EXDEV`.
- **Cause:** `has_path` returned an error, or called the path free.
- **Fix:** it calls both unusable.
- **Cost:** none.
- **Test:** `test_name_that_the_bucket_refuses_gets_a_fallback` and `test_name_below_another_mount_gets_a_fallback`.
