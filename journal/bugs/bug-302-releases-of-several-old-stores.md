# Releases of several stores of version 0.1.0 were omitted

- **Found by:** the tester of the operator's tools, a model.
- **Symptom:** after the upgrade, `deliver`, `list --cursor` and `usage` had 23 of 40 releases, and exited with 0.
- **Cause:** the feed removed repetitions by attempt ID alone, and version 0.1.0 used the same IDs in each store.
- **Fix:** a repetition has the same file key and attempt ID. The usage index is rebuilt, and a task with its own cursor queues the
  imported releases that an earlier run has passed without a copy.
- **Cost:** with several stores, one more cursor, which reads the log once. A file of `list --cursor` has to be started again.
- **Test:** `test_every_release_of_several_format_1_stores_is_delivered_and_billed`.
