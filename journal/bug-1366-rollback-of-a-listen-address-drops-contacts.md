# Bug 1366: a rollback of a `listen` address drops reloaded contacts

**Found.** By the tester of the final fixes, a model. The reload during the trial had answered 200.

**Cause.** The rollback matches ports by both of their addresses.

**Still open.** No fix was built, so there is no cost. One is left to try: match by `peer` if no port has both addresses.

**Test.** `test_contacts_outlast_the_rollback_of_a_listen_address` is expected to fail.
