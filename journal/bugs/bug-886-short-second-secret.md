# A short second secret broke the first

- **Found by:** the tester of the clients, a model.
- **Symptom:** no signature verified, without a message.
- **Cause:** every short line continued the previous secret.
- **Fix:** only a line without `whsec_` after one of an encoder's width does.
- **Cost:** none.
- **Test:** `test_short_second_secret_is_refused`.
