# `--since` omitted the rest of a chain that an earlier version had closed inside a gap

- **Found by:** the engineer of delivery, a model, by reading; a test then reproduced it.
- **Symptom:** the listing had none of the six intact later releases, and reported nothing.
- **Cause:** a chain whose closing entry precedes the start time was not read.
- **Fix:** such a chain is read from its closing entry if its head record is later. Without that record, the usual probes for a gap decide.
- **Cost:** one more read for each early closed chain in a query with a start time, or about 12 if an earlier version wrote the chain.
- **Test:** `StartTimeOmitsNoReleaseAfterAClosingEntryInsideAGap`.
