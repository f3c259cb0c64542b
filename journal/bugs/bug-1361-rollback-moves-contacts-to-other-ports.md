# Bug 1361: a rollback gave a reload's contacts to other ports, or dropped them

**Found.** By the tester of the last fixes, a model. After two ports were swapped, a rollback sent open loop on the wrong one, which was a regression of
the fix of bug 1272. After the last port was removed, or one was appended and a rate changed, it dropped the reloaded contacts.

**Cause.** The number of ports stood for their identity.

**Fix.** Each port of the rollback takes the contacts of the port with its two addresses. One that the file no longer has keeps its contacts.

**Cost.** None.

**Test.** test_reload_before_a_rollback.py.
