# A restarted ground node closed its chain inside a gap

- **Found by:** the tester of the delivery fixes, a model, who removed entries 7 and 8 of 50.
- **Symptom:** `list --since` and a first `deliver --since` omitted all 40 intact later releases, and exited with 0.
- **Cause:** the search for the chain's head ended at the gap, and only one further entry was probed.
- **Fix:** the search starts at the last entry that the comparison with the history has read.
- **Cost:** that comparison also runs during the import of a restored store.
- **Test:** `test_restart_closes_no_chain_inside_a_gap`.
