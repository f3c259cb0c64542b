# A full volume blocks a plan without a fault

**Found by** the third tester of the pages and plans, a model. Neither the satellite nor the one behind it got the new plan, and only a log had a warning.

**Cause.** Only a refused terminal was a fault.

**Fix.** A disk error of a chunk or an activation is the fault `plan`, until a retry succeeds.

**Open.** A node forwards only stored chunks, and a plan can be far larger than the reserve of the commands, so it was not given that.

**Cost.** None.

**Test.** `test_plan_that_cannot_be_stored_is_a_fault`. `test_plan_passes_a_relay_whose_volume_is_full` is expected to fail.
