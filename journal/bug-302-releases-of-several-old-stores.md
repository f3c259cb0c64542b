# Releases of several stores of version 0.1.0 were omitted

- **Found by:** the tester of the operator's tools, a model.
- **Symptom:** after the upgrade, `deliver`, `list --cursor` and `usage` had 23 of 40 releases, and exited with 0.
- **Cause:** the feed removed repetitions by attempt ID alone, and version 0.1.0 used the same IDs in each store.
- **Fix:** a repetition has the same file key and attempt ID.
- **Cost:** none.
- **Test:** `test_every_release_of_several_format_1_stores_is_delivered_and_billed`.
