# Bug 903: the lease of `send` fails another program's nonblocking open

**Found.** By the tester of the fixes of `send`, a model: `truncate` failed with `EAGAIN` during `send --retry`.

**Cause.** Since the fix of bug 201, a plain `send` holds a lease, and the kernel does not wait for it under `O_NONBLOCK`.

**Open.** Always reading twice would remove the lease, but also reflinks, and would miss a producer that opens the file and pauses.
A torn release is worse than an error that a repetition cures, so the lease stays.
`test_waiting_send_lets_another_program_truncate_its_file` is expected to fail.
