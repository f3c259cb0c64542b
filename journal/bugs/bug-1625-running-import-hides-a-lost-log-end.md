# Any running import hid the lost end of a log

- **Found by:** the engineer of delivery, a model, in a first test of that guard.
- **Symptom:** the chain was closed without a marker, and the lost releases were never listed.
- **Cause:** a node wrote no marker during an import, but only the import of a restored copy adds releases that have a position.
- **Fix:** only that import suppresses the markers.
- **Cost:** none.
- **Test:** `RunningImportPreventsALossReportOnlyIfItListsTheRelease`.
