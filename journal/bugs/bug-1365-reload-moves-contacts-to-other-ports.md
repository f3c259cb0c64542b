# Bug 1365: a reload with reordered ports moves their contacts

**Found.** By the tester of the final fixes, a model. The reload answered 409 and reported a fault, but open loop moved from the receive-only port to the uplink.

**Cause.** `apply_configuration()` compares only the numbers of ports.

**Fix.** A reload matches the ports as a rollback does, so each running port takes the contacts of the port with its addresses.

**Cost.** The contacts of a port with a new `peer` apply only after the restart that the reload asks for.

**Test.** `test_reload_with_swapped_ports_keeps_their_contacts`.
