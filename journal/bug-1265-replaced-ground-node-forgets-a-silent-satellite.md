# A replaced ground node forgets a silent satellite

**Found by** the third tester of the operator's tools, a model. `fleet status` omitted a dead satellite, and its alert `CrossflowTelemetryStale` ended.

**Cause.** Only the lost state directory had the satellite's last report.

**Fix.** The command log names every satellite. `fleet status`, `/v1/fleet/nodes` and `crossflow_telemetry_is_stale` now include those without a report. A row of zeros would have shown an empty spool.

**Cost.** One search of the reports for each satellite and query.

**What remains.** The last report is lost, and the operations page shows only nodes with a report. The log names no station or ground node, because an older node would offer each name in it as a target of commands.

**Test.** `test_replaced_ground_node_reports_a_silent_node_as_stale`, whose case of a station is expected to fail.
