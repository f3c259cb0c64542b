# Bug 507: four ways in which a downlink stayed unused

**Found.** By the tester of the network, a model.

**Cause.** A station did not repeat its report in a new backhaul session. Any reachable uplink ruled out open loop, even one too narrow for
a handshake. A port without a peer was paced at the rates of a future contact. A plan that made a contact receive-only closed the session
that had to carry that plan.

**Fix.** A session change clears the sent report. From 4 s into a contact, a satellite sends open loop whenever it has no feedback, whatever
the reason. A contact's rates apply from its start. A two-way session that a new plan finds running continues while it has feedback.

**Cost.** A pass with a broken return path has no forward secrecy, as any open-loop pass. A station may transmit for the rest of a contact
that a new plan calls receive-only.

**Test.** `TenantRateTest.ReturnPathSurvivesQuickRestartsOfTheGroundNode`, `ReceiveOnlyDownlinkWorksBesideAFourKilobitUplink`,
`FutureReceiveOnlyContactDoesNotSlowAnUnplannedLink` and `PlanThatMakesAContactReceiveOnlyEndsNoSession`.
