# Bug 1212: a restart made an effective `send-watched` fail

**Found.** By the tester of the watch's fixes, a model. After a SIGTERM during the command, it answered "no watched file waits", although the file was sent.

**Cause.** Since the fix of bug 1202, the declaration is durable before the outcome is. The resumed command found no waiting file.

**Fix.** The state directory records the IDs of the last commands that have declared a file. A resumed command that is listed there succeeds, and a wrong path still fails.

**Cost.** One small file, replaced for each command.

**Test.** `test_declaration_during_a_stop_succeeds`.

**Open.** A crash between the two writes, or a failure of the second, still gives that answer. The test's SIGKILL case is expected to fail.
