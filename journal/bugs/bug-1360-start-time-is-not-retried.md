# Bug 1360: an adoption request did not expire if the binding's volume was full

**Found.** By the tester of the commands' fixes, a model, as a gap in the fix of bug 1033.

**Cause.** The node wrote its start time once, and dropped the error.

**Fix.** That write is part of the binding, so a failure is logged as `state_binding_failed` and retried every second.
A node that can never write there has only the weaker check of mount points that the manual describes.

**Cost.** None.

**Test.** `test_adoption_request_expires_once_the_volume_has_returned[write_error]`.
