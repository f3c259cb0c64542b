# A restore in place overwrites a confirmed command

**Found by** the second tester of the command fixes, a model, by reading, and reproduced only in virtual time. The restored log lacked only entries without an effect so far,
so the ground node confirmed a command. The restore then wrote an old entry over it, and the command failed.

**Cause.** The node reused the numbers of entries that it had seen before.

**Fix.** It first fills those numbers with empty entries. Skipping them would hide the new entry from a node that reads on from the shorter end.
Logging the command again afterwards was rejected, because the restore may also have overwritten its withdrawal.

If the log has lost more than 128 entries, the node waits for their restore, as it does for a lost command. Filling without a bound would delay all commands for as long as the lost log was.

**Cost.** Up to 128 small writes after the log has become shorter. After the loss of more entries, ordered commands are refused for an hour, or until the ground nodes restart.

**What remains.** A node that starts during the restore sees the same store as one whose log really ends there, and must accept commands in that case.
It fails the overwritten command, or no longer knows it if it has stopped again. The documented restore, into an empty directory, has no such interval.

**Failed attempt.** We let each starting node fill 128 numbers first. That saved the new command in the test, but not with a backup of 200 commands. It also lost an older confirmed command that the restore had
brought back, because the new entry was a snapshot without it. And the delay failed four existing tests.

**Test.** `RestoreInPlaceOverwritesNoNewCommand`, `RestoreInPlaceOfALongLogHidesNoNewCommand` and `LongLogThatDoesNotReturnBlocksCommandsForOneHour`.
`RestoreInPlaceOverwritesNoCommandOfANodeThatStartsMeanwhile` is expected to fail.
