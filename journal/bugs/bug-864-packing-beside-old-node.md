# Packing started beside an unseen node of 0.2.0

**Found by.** The project's own journal.

**Symptom.** A ground node of 0.2.0 that shares no station with the packing node takes packed history entries for a loss.

**Cause.** Only telemetry told which versions use the store. A first fix waited for a week after the last release without a log position,
which missed an idle node.

**Fix.** The signature of such a release names its node. Packing also waits until that node is revoked, sends telemetry as an upgraded node,
or has signed a later release with a log position. Meanwhile, `compaction_failed` names it.

A node that has signed no release and shares no station writes nothing to the store, but its collector removes every record in `temporary/`.
So the packing node leaves a dated record there, which upgraded collectors keep, and packs only if that record is a day old.
A node that has never released a file and has been stopped for a day is not detected. Starting it is a downgrade.

**Cost.** Each hourly compaction reads and verifies the last releases of every history chain. A node that was retired without a revocation
stops the automatic packing. Emptying `temporary/` pauses it for a day, as does a running node of any earlier version.

**Tests.** `RecordMaintenanceTest.PacksNothingWhileALegacyNodeIsIdle`, `PacksNothingBesideALegacyNodeWithoutReleases` and `tests/system/test_legacy_packing.py`.
