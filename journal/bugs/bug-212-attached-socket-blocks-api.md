# An attached socket blocks the API, a restart and a shutdown

**Found by** the testers of the guards and of the leads, both models. A refused user attached a TCP socket with `SO_LINGER` and unsent data.

**Cause.** Whoever releases the last reference waits for the linger time. That was the accepting thread, or a thread that the shutdown joins.

**Fix.** A signal ends that wait. A timer interrupts the closing of each connection and of the listener, and the shutdown signals the remaining threads.
A refused user's descriptors are never received. Clearing `SO_LINGER` would not suffice: the kernel itself releases unread, surplus and nested descriptors.

**Cost.** Three system calls for each connection.

**Test.** `test_attached_socket_does_not_block_the_shutdown` and `test_refused_connection_with_an_attached_socket_does_not_block_others` in `tests/system/test_api_limits.py`.
