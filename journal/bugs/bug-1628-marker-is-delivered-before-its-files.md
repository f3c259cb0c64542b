# `releases deliver` can deliver a watch's marker before its files (open)

- **Found by:** the engineer of delivery, a model.
- **Symptom:** while the copy of a file fails, its `NAME.done` arrives in the destination. The store releases them in order.
- **Cause:** each release is delivered on its own.
- **Why it is open:** a watch's marker has the same kind of ledger record as a file of that name from `send`. The first must wait for a failed earlier file, and the
  second must not, because one failure delays nothing else. A fix needs a new field from the satellite; products already have one.
- **Attempt, built and dropped:** `NAME.done` waited while `NAME` had failed in its batch or was in the retry queue. The test below passed, but a plain file `scene.done`
  from `send` was withheld behind a damaged `scene`, and the marker of a watch with `marker = ".ok"` still arrived first. Each marker also read the whole retry queue.
- **Cost:** none.
- **Test:** `test_marker_of_a_watch_is_delivered_after_its_file` is expected to fail.
