# A ground node reports another region's healthy satellite as stale

**Found by** the tester of the fixes to the commands, a model. Two ground nodes shared the store but no station, and `CrossflowTelemetryStale` would have fired permanently.

**Cause.** The first fix of [bug 1265](bug-1265-replaced-ground-node-forgets-a-silent-satellite.md) counted each satellite of the shared command log without a local report as stale.

**Fix.** That fix is undone, with its unreleased field `unreported_satellites`. A ground node restores only its own reports.

**Cost.** That of bug 1265.

**Test.** `test_ground_node_does_not_report_another_region_as_stale`.
