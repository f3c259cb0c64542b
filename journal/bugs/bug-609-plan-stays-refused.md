# A plan stays refused after a reload has added its terminal

**Found by** the tester of the operator's tools, a model.

**Cause.** Only a change of the stored chunks scheduled an activation.

**Fix.** A new port schedules one too.

**Cost.** None.

**Test.** `FleetPlanTest.RefusedPlanIsActivatedOnceItsTerminalExists`.
