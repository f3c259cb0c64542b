# `fleet set` takes a satellite off the mesh while a read hangs

**Found by** the tester of the operator's tools, a model, by delaying a watched file's read with strace.

**Cause.** The restart closed the node, and then joined its threads without a deadline.

**Fix.** We first let the process execute itself again after 15 s. That ends an interruptible wait, but `execve` itself waits for a thread that cannot be killed, so the
script still failed. The satellite therefore also refuses a change while one of its threads stays in an uninterruptible wait for 10 s. Detaching the thread would let it write to the old spool.

**Cost.** No `set` or `rotate-key` while a volume hangs. A wait that cannot be killed, and that begins after the check, still blocks the restart or the rollback.
A second process was considered for that case and not built: the blocked system call can be a write or a rename in the spool, which would complete after the new process had taken it over.

**Test.** The two `test_change_` tests of `tests/system/test_interrupted_commands.py`.
