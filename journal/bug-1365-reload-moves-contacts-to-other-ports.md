# Bug 1365: a reload with reordered ports moves their contacts

**Found.** By the tester of the final fixes, a model. The reload answered 409 and reported a fault, but open loop moved from the receive-only port to the uplink.

**Cause.** `apply_configuration()` compares only the numbers of ports.

**Still open.** No fix was built, so there is no cost. One is left to try: match the ports as a rollback does.

**Test.** `test_reload_with_swapped_ports_keeps_their_contacts` is expected to fail.
