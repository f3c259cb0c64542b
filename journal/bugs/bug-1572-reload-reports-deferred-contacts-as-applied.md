# A reload reports deferred contacts as applied

**Found by** a tester of the fixes, a model. The file changed a port's `peer` and its contacts. The answer named only `ports`, and called all other keys in effect.

**Cause.** Since the fix of [bug 1365](bug-1365-reload-moves-contacts-to-other-ports.md), such a port keeps its contacts until the restart.

**Fix.** The answer and the fault name `contacts` too. A match by index was rejected: it would give a running uplink the receive-only contacts of another station.

**Cost.** Those contacts still await the restart. The answer names them also if they are unchanged.

**Test.** `test_reload_names_the_contacts_that_await_the_restart`.
