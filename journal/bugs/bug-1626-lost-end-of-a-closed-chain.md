# A listing did not report the lost end of a closed chain

- **Found by:** the engineer of delivery, a model, by reading; a test then reproduced it.
- **Symptom:** after the loss of the closing entry and its predecessor, the listing omitted a release without a report.
- **Cause:** the reader looked only for a later entry, although the chain's end has a record.
- **Fix:** a missing entry before that end is a loss. The end itself is not, because its record can precede it.
- **A regression,** which the tester of the log's fixes, a model, found: queries of every later period failed too, also after the restore of a live backup whose end record was newer
  than its log. A start time now skips such a chain if its head record is earlier, and the import of a restored copy removes end records beyond the log.
- **Cost:** as after any gap, the operator's `usage` reports a real loss for every period. One listing of the log after such a loss, and four reads for each chain in the import of a copy.
- **Test:** `ReportsTheLostEndOfAClosedChain` and `RunningImportPreventsALossReportOnlyIfItListsTheRelease`.
