# `fleet set` takes a satellite off the mesh while a read hangs

**Found by** the tester of the operator's tools, a model, by delaying a watched file's read with strace.

**Cause.** The restart closed the node, and then joined its threads without a deadline.

**Fix.** We first let the process execute itself again after 15 s. That ends an interruptible wait, but `execve` itself waits for a thread that cannot be killed, so the
script still failed. The satellite therefore also refuses a change while one of its threads stays in an uninterruptible wait for 10 s. Detaching the thread would let it write to the old spool.

**Cost.** No `set` or `rotate-key` while a volume hangs. A wait that cannot be killed, and that begins after the check, still blocks the restart or the rollback.

**Failed attempt.** After the 15 s, the process forked, killed itself, and let the child execute the program. The child exited with "another node is running": the blocked thread keeps the old process's
descriptors, including the lock of the state directory. Releasing that lock first is unsafe, because the blocked system call can be a write or a rename in the spool, which would complete after the new process had taken it over.
Pausing the watches during a trial was rejected without a build. It would cover neither `send` nor uploads, and the default watch would miss the renames of up to 24 hours.

**Test.** The two `test_change_` tests of `tests/system/test_interrupted_commands.py`.
