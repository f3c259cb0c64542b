# A command runs again after a crash, and undoes a later change

**Found by** an earlier round's tester, a model. A `pause` was repeated after the tenant had resumed the transfer.

**Cause.** The effect is in the spool and its record in the journal, and the repetition assumed that it was idempotent.

**Fix.** The journal has the time at which the command started. A repetition changes a transfer only if the spool has not updated it since, or if it already has the
requested value. Otherwise the command fails and says that it may have run. Storing the command's ID with the effect would be exact, but the spool's status slot has no field for it.

**Cost.** An interrupted command can fail after an unrelated change of its transfer. A clock that steps back and catches up again before the next contact hides a change in between.

**Test.** The two `test_pause_` tests of `tests/system/test_interrupted_commands.py`.
