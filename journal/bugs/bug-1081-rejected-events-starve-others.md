# Rejected events starved the others

- **Found by:** the tester of the clients, a model.
- **Symptom:** behind 40 events that always got 502, an acceptable one got no request in 180 s. One event that always timed out paused all
  for 60 s.
- **Cause:** each pass had the same order, and its first events started a pause that failed the rest unsent.
- **Fix:** an event that starts a pause is repeated only after the events that the pause held back. Only two different unanswered events in
  a row start a pause. A run without `--follow` has no later pass, so it waits up to 30 s, and starts its queue at a random index.
- **Rejected option:** sorting the retry queue. A product's event follows its whole batch, so one rejected file would still starve it.
- **Cost:** a rejected event can miss a pass, and a run without `--follow` can take 30 s longer.
- **Tests:** `EventThrottleTest` and `test_rejected_file_event_starves_no_product_event`.
