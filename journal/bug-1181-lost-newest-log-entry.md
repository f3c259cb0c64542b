# A lost newest log entry hid its file

- **Found by:** the tester of the clients' record, a model. The fix of 1095 was incomplete.
- **Symptom:** the file was neither delivered nor in the backlog until its ground node restarted or released another file.
- **Cause:** only a closed chain was compared with its session's history.
- **Fix:** `backlog`, and `deliver` when it first reaches the log's end, also compare the open chains. A published file that a chain lacks
  is counted and queued. That is not reported as a loss, and no removal is queued, because its entry may still be written.
- **Remaining limits:** the file stays in the store until the chain continues or is closed. A running follower notices the loss of an
  entry that it has not read only at its next start. As for closed chains, the comparison covers the last 32 releases.
- **Cost:** about 150 reads for each open chain, at each start of `deliver` and in each `backlog`. For a tenant with fewer
  than 32 releases in a chain, they read its whole history: 17 MB in 0.7 s for ten such tenants after 30,000 releases, against 0.02 s before.
- **Tests:** `test_file_of_a_lost_last_entry_is_delivered_without_its_ground_node`. The expected failure
  `test_file_of_a_lost_last_entry_is_removed_without_its_ground_node` shows the first limit.
