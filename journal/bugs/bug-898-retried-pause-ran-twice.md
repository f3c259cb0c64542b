# A retried pause ran twice

- **Found by:** the tester of the fixes of the tools, a model.
- **Symptom:** it undid another operator's resume.
- **Cause:** the fix of bug 323 gave each pause a new key.
- **Fix:** the key stays until the tab sends another pause, resume or priority for that file.
- **Cost:** none.
- **Test:** `test_retried_pause_takes_effect_once`.
