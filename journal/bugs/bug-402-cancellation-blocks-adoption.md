# A waiting cancellation blocks `adopt-spool`

**Found by** the testers of the history and the operator's tools, both models. Without its spool, a satellite deferred a cancellation, behind which all commands waited
for 7 days. Without its state volume, it refused the adoption.

**Cause.** The adoption waited for earlier commands and for the journal, both of which waited for the adoption.

**Fix.** The ground sends an adoption at once. One that was signed while the satellite had no journal runs without one; any other still needs its journal, so it cannot
adopt a later loss of the volume. A cancellation that four copies have left unanswered delays only the commands that use the spool.

**Cost.** If the reply to an adoption without a journal is lost, the command fails with "has lost or replaced its state directory" although it has run.

**Test.** The adoption tests of `tests/system/test_queued_recovery.py`.
