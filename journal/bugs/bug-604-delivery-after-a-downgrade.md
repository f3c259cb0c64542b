# A downgrade to 0.2.0 stopped delivery

- **Found by:** the tester of the operator's tools, a model.
- **Symptom:** each run exited with "the cursor is damaged".
- **Cause:** the cursor had a new format under the same key.
- **Fix:** the exact cursor has its own key. The old key gets the old form whenever the log is read to its end, because that form implies
  that earlier chains are complete.
- **Remaining limit:** a file of `list --cursor` has only the new form.
- **Cost:** a second write for each cursor update.
- **Test:** `test_delivery_continues_after_a_downgrade`.
