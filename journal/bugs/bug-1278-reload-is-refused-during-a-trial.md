# A reload is refused during a trial

**Found by** the third tester, a model, in the fix of bug 1272. The restart of `fleet set` had opened a new port. A reload during the trial failed with "the ports have changed", so `transmit_start` was not applied.

**Cause.** The reload compared the file's number of ports with that of the configuration for the rollback.

**Fix.** That configuration always takes `transmit_start`. [Bug 1361](bug-1361-rollback-moves-contacts-to-other-ports.md) describes its contacts.

**Cost.** None.

**Test.** `test_reload_during_a_trial_outlasts_the_rollback[True]`, `test_contacts_outlast_a_rollback_that_shifts_their_port` and `test_contacts_of_a_reload_outlast_a_rollback_that_closes_a_port`.
