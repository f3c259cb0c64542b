# Bug 1519: a replaced ground node did not check a plan's terminals of a silent satellite

**Found.** By the tester of the operator's tools, a model. `plan publish` accepted a wrong terminal, and warned that the node had not heard from a satellite that `fleet status` listed.

**Cause.** The check used only the nodes' announcements, which a replaced ground node lacks.

**Fix.** Without an announcement, it uses the satellite's last report. The warning for the remaining nodes says that their terminals are unknown.

**Cost.** One more request for each plan.

**Test.** `test_replaced_ground_node_checks_the_terminals_of_a_silent_satellite`.
