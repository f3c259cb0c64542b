# A fast workstation keeps a removed contact in the plan

**Found by** the tester of the operator's tools, a model, by reading.

**Cause.** An amendment omits the removal of links that have ended, and only the workstation's clock decided that.

**Fix.** It uses the earlier of the workstation's and the node's time.

**Cost.** Through a node that does not report its time, an amendment also lists the removal of ended links.

**Test.** `test_fast_workstation_removes_a_contact_that_has_not_ended`.
