# A replaced ground node forgets a silent node

**Found by** the third tester of the operator's tools, a model. `fleet status` omitted a dead satellite, and its alert `CrossflowTelemetryStale` ended.

**Cause.** Only the lost state directory had the node's last report.

**Fix.** Each ground node keeps the summaries of its reports in `commands/telemetry.1/NAME` of the store, and reads them at its start.
A first fix listed the command log's satellites. It missed stations, ground nodes and the operations page, and caused [bug 1269](bug-1269-regional-ground-node-reports-a-stale-satellite.md).

**Cost.** One record a minute for each ground node, and one for a new node, at most each second. The record omits links and transfers. A ground node with a new name starts without reports.

**Test.** `test_replaced_ground_node_reports_a_silent_node_as_stale` and `test_page_of_a_replaced_ground_node_names_a_silent_satellite`. The latter fails if the node ignores the record that it has read.
