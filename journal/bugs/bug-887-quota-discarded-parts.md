# A quota error discarded an upload's parts

- **Found by:** the tester of the clients, a model.
- **Symptom:** the retry sent every part again.
- **Cause:** its status 400 counted as permanent.
- **Fix:** a quota error keeps the upload.
- **Cost:** none.
- **Test:** `test_upload_keeps_its_parts_at_the_quota`.
