# A ground node misses a clone that only another ground node serves

**Found by** the second tester of the command fixes, a model. It reported nothing in 100 s. If each of two ground nodes served one of the clones, neither did.

**Cause.** Ground nodes relayed telemetry and commands for each other, but no announcements.

**Fix.** A ground node relays an announcement once, to the ground nodes that its station does not serve.

**Cost.** One or two small messages for each node and minute, and none if every station serves every ground node.

**Test.** `test_ground_nodes_that_each_serve_one_clone_report_the_key`.
