# An adopted second store stopped delivery

- **Found by:** the tester of the operator's tools, a model.
- **Symptom:** every run exited with "newer than the store".
- **Cause:** the cursor, a record of the first store, named a chain summary that the restored store lacked.
- **Fix:** after an adoption, the restored chains that such a cursor does not list count as read.
- **Cost:** none.
- **Test:** `LogCursorTest.ContinuesInAnAdoptedStoreThatLacksItsSummary`.
