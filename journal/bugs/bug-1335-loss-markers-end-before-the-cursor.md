# The markers of a lost log end stopped before a cursor

- **Found by:** the tester of the delivery fixes, a model, who removed two last entries of which a cursor had read one.
- **Symptom:** after the node's restart, `list --cursor` omitted 28 to 64 of 201 files, and exited with 0.
- **Cause:** the number of markers came from the releases' positions, which lag behind their entries under load.
- **Fix:** there is a marker for each missing release, because each entry has at least one. Its time is no earlier than its predecessor's, which `--since` relies on.
- **Cost:** a listing can report more lost entries than there were, up to 129 markers.
- **Tests:** `MarkerOfAnEarlierReleaseHidesNoLaterOneFromAStartTime` and `test_cursor_inside_a_lost_end_of_concurrent_releases_reports_it`.
