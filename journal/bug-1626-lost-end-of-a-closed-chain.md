# A listing did not report the lost end of a closed chain

- **Found by:** the engineer of delivery, a model, by reading; a test then reproduced it.
- **Symptom:** after the loss of the closing entry and its predecessor, the listing omitted a release without a report.
- **Cause:** the reader looked only for a later entry, although the chain's end has a record.
- **Fix:** a missing entry before that end is a loss. The end itself is not, because its record can precede it.
- **Cost:** one listing of the log after such a loss.
- **Test:** `ReportsTheLostEndOfAClosedChain`.
