# A full volume blocks a plan without a fault

**Found by** the third tester of the pages and plans, a model. Neither the satellite nor the one behind it got the new plan, and only a log had a warning.

**Cause.** Only a refused terminal was a fault.

**Fix.** A disk error of a chunk or an activation is the fault `plan`, until a retry succeeds.

The node keeps up to 256 received chunks in memory, forwards them, and writes them before it activates the plan. A publication gets no such buffer, because a refused plan must not spread.

**What remains.** That attempt stops at 4 MiB of new chunks, about 380,000 links. A plan can have 1 GiB, which a satellite's memory cannot hold. Dropping forwarded chunks would make the node
fetch the plan again for each neighbor, over the narrow uplinks.

**Cost.** Up to 4 MiB of memory while the volume is full.

**Test.** `test_plan_that_cannot_be_stored_is_a_fault`, `test_plan_passes_a_relay_whose_volume_is_full`, `FullRelayForwardsAPlanAndStoresItLater` and `PlanThatAFullNodeRefusesToPublishDoesNotSpread`.
`FullRelayForwardsAPlanThatExceedsItsBuffer` is expected to fail.
