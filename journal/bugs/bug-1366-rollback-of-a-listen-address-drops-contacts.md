# Bug 1366: a rollback of a `listen` address drops reloaded contacts

**Found.** By the tester of the final fixes, a model. The reload during the trial had answered 200.

**Cause.** The rollback matches ports by both of their addresses.

**Fix.** The ports that remain after that match are matched by `peer`. `listen` alone identifies nothing, because ports can share it.

**Cost.** None.

**Test.** `test_contacts_outlast_the_rollback_of_a_listen_address`.
