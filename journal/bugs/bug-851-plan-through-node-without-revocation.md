# `plan publish` failed through a node that lacked a revocation

**Found by** the tester of the command fixes, a model. It was a lead from reading, which the test reproduced.

**Cause.** The fix of bug 319 made the command verify all of the node's policy documents, including a revoked operator's settings.

**Fix.** The command needs only the revocations, so it skips documents that it cannot verify.

**Cost.** None.

**Test.** `test_plan_is_published_through_a_node_that_lacks_a_revocation`.
