# Bug 1353: `status` blamed the role of a ground node that had just died

**Found.** By the third tester of the history, a model. `status` exited with 2 and "not a satellite", instead of 4, if the ground node died between its two requests.

**Cause.** The error of the request for the node's role was dropped.

**Fix.** It is returned.

**Cost.** None.

**Test.** `test_ground_node_that_dies_during_a_status_query_is_unavailable`.
