# Waiting `send` commands lock their user out

**Found by** the developers, and reproduced by the tester of the clients, all models. With four commands waiting for space, `status` and `cancel --discard` exited with 4.

**Cause.** Each of 64 jobs kept its connection while it slept, and a user has 256.

**Fix.** The client closes its connection after an error response.

**Cost.** One connection for each retry.

**Test.** `test_commands_that_wait_for_space_leave_connections_for_their_user` in `tests/system/test_send_integrity.py`.
