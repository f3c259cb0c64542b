# Bug 903: the lease of `send` fails another program's nonblocking open

**Found.** By the tester of the fixes of `send`, a model: `truncate` failed with `EAGAIN` during `send --retry`.

**Cause.** Since the fix of bug 201, a plain `send` holds a lease, and the kernel does not wait for it under `O_NONBLOCK`.

**Fix.** A plain `send` ends its lease while it waits, and takes a new one for each attempt. Always reading twice would remove the
lease, but also reflinks, so a file that fits only as a reflink would wait for ever.

**Cost.** None. During an attempt the lease still fails such an open, as the manual says; `send` fails then too.
`test_send_lets_another_program_truncate_its_file_during_the_read` is expected to fail.

**Test.** `test_waiting_send_lets_another_program_truncate_its_file`.
