# Bug 1212: a restart made an effective `send-watched` fail

**Found.** By the tester of the watch's fixes, a model. After a SIGTERM during the command, it answered "no watched file waits", although the file was sent.

**Cause.** Since the fix of bug 1202, the declaration is durable before the outcome is. The resumed command found no waiting file.

**Fix.** The state directory records the IDs of the last commands that have selected a file. A resumed command that is listed there succeeds, and a wrong path still fails.
The first fix wrote that record after the declarations, so a crash between the two still gave the wrong answer. It now precedes them.
If it cannot be written, the command still takes effect, so that a full volume drains. A resumed command that finds no file therefore says that its earlier attempt may have declared some.

**Cost.** One small file, replaced for each command. The watch waits for that write.

**Tests.** `test_declaration_during_a_stop_succeeds` and `test_resumed_declaration_without_its_record_reports_the_interruption`.
