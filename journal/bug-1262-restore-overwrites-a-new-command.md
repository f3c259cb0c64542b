# A restore in place overwrites a confirmed command

**Found by** the second tester of the command fixes, a model, by reading, and reproduced only in virtual time. The restored log lacked only entries without an effect so far,
so the ground node confirmed a command. The restore then wrote an old entry over it, and the command failed.

**Cause.** The node reused the numbers of entries that it had seen before.

**Fix.** It first fills those numbers with empty entries. Skipping them would hide the new entry from a node that reads on from the shorter end.
Logging the command again afterwards was rejected, because the restore may also have overwritten its withdrawal.

**Cost.** Up to 128 small writes after the log has become shorter. That covers a backup whose last snapshot is back.

**What remains.** A node that starts during the restore sees the same store as one whose log really ends there, and must accept commands in that case.
It fails the overwritten command, or no longer knows it if it has stopped again. A log that is still absent, and had no command with an effect, can also return with a snapshot beyond those 128 numbers, which hides the new command.
Filling without a bound would delay all commands for as long as the lost log was.
The documented restore, into an empty directory, has no such interval.

**Test.** `RestoreInPlaceOverwritesNoNewCommand`. `RestoreInPlaceOverwritesNoCommandOfANodeThatStartsMeanwhile` and `RestoreInPlaceOfALongLogHidesNoNewCommand` are expected to fail.
