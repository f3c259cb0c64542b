# A station that restarts without its ground node drops a planned pass

**Found by** a tester of the fixes, a model. The station buffered none of the 10 files of an open-loop pass. The satellite kept them.

**Cause.** A fix of [bug 1273](bug-1273-plan-disconnects-a-backhaul.md) ignored every receive-only contact until a ground node appeared, so the port took no key offer.

**Fix.** That fix is undone.

**Cost.** Bug 1273 is open again for a restarted station. It needs a wrong plan, whereas this bug needed none.

**Test.** `test_station_that_restarts_without_its_ground_node_keeps_a_planned_pass`.
