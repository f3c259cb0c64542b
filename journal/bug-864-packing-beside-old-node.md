# Packing started beside an unseen node of 0.2.0

**Found by.** The project's own journal.

**Symptom.** By reading: a ground node of 0.2.0 that shares no station with the packing node takes packed history entries for a
loss.

**Cause.** Only telemetry told which versions use the store.

**Fix.** Packing also waits for a week after the last release without a log position. A node that releases nothing for a week, and
shares no station, is still not seen.

**Cost.** Each hourly compaction reads the last entry of every history chain.

**Tests.** `RecordMaintenanceTest.PacksNothingWhileALegacyNodeReleasesFiles`.
