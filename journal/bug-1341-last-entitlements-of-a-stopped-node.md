# `usage` omits the last seconds of a ground node that stops (open)

- **Found by:** a model that reran the case of a [replaced ground node](bug-1339-entitlement-of-a-replaced-ground-node.md) after its fix.
- **Symptom:** `ENTITLED` was 76.6 of 84.2 MB, and 72.7 of 80.4 MB. In the second run the stopped node had sampled 19.1 MB and recorded 11.5 MB.
- **Cause:** a node writes its sums every 10 s, on a detached thread, and not at its exit.
- **Why it is open:** no fix was built. A last write needs a bounded wait, so that a store that hangs does not block the exit, and would not cover a crash.
- **Cost:** none.
- **Test:** `LastSamplesOfAStoppedGroundNodeAreRecorded` is expected to fail.
