# An upgrade deletes a command that it could not read

**Found by** the tester of the leads, a model, with one EIO during the first start after an upgrade from 0.2.0.

**Cause.** The import removed the whole directory of the earlier version's commands.

**Fix.** It removes only the files that it has imported. The next start reads the others again.

**Cost.** A damaged file stays, and is logged at each start.

**Test.** `test_upgrade_keeps_a_command_that_it_cannot_read`.
