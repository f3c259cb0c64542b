# An interrupted `policy set` applies with a later change

**Found by** the tester of the leads, a model, by breaking the connection between the client's two requests.

**Cause.** The first request logged the change, and only the second published it.

**Fix.** The request that logs the change also publishes it.

**Cost.** None.

**Test.** `test_logged_policy_change_needs_no_second_request`.
