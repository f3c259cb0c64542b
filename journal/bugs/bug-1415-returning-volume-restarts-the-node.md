# Bug 1415: a returning state volume interrupts the links and the API

**Found.** By a developer of the spool, a model, when a script's request was refused during a remount.

**Cause.** The spool, the watches, the command history and the policy each read their state only when they are constructed, so the node constructs all of
itself again. Its sessions and API connections end with it, although a fault should affect only its component.

**Failed attempt.** A prototype left out the restart, so that only the spool's own recovery ran. The node then never accepted a file again: this bug's test
and four others of `test_spool.py` timed out.

**Open.** Each of those components would need a reload while other threads use it, and one that kept stale state could write it over the
returned volume. That risks a loss to avoid a delay. Neighbors connect again, clients retry, and no accepted file is lost.

**Cost.** One reconnection for each return of the volume.

**Test.** `test_returning_state_directory_interrupts_no_other_component` is expected to fail.
