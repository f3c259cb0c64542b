# A hung sync blocked the `releases` commands

**Found by.** The review of the manual, by a model.

**Symptom.** A command without `--follow` warned about a sync that hung, but never ended.

**Cause.** The timeout of a minute excluded syncs, which a working disk can make slow.

**Fix.** A sync has a timeout of 30 minutes, in which its thread must not have run at all.

**Cost.** A slower sync ends the command with exit code 4, and the next run continues as after a crash.

**Test.** `test_command_ends_if_a_sync_hangs`.
