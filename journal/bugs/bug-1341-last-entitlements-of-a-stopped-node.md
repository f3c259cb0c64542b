# `usage` omits the last seconds of a ground node that stops

- **Found by:** a model that reran the case of a [replaced ground node](bug-1339-entitlement-of-a-replaced-ground-node.md) after its fix.
- **Symptom:** `ENTITLED` was 76.6 of 84.2 MB, and 72.7 of 80.4 MB. In the second run the stopped node had sampled 19.1 MB and recorded 11.5 MB.
- **Cause:** a node writes its sums every 10 s, on a detached thread, and not at its exit.
- **Fix:** the node writes once more at its exit, and waits up to 3 s for that.
- **Still open:** a crash, or a store that does not answer by then. The samples are then in no record, so the store is the same as if the shares had ended
  at the last write. A write for each sample would only shorten that time. `LastSamplesOfACrashedGroundNodeAreRecorded` is expected to fail.
- **Cost:** two more writes at the exit, which takes up to 3 s longer if the store hangs.
- **Test:** `LastSamplesOfAStoppedGroundNodeAreRecorded`. Without the wait for the last write, it failed 100 of 100 runs.
