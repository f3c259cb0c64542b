# Bug 1104: a running node does not use an adopted, empty spool volume

**Found.** By the tester of the watches' fixes, a model. `fleet adopt-spool` succeeded, but the node refused every file until a restart.

**Cause.** The node loaded its state again only when the spool's lock file had another identity. An empty volume has none.

**Fix.** An adoption that finds the open spool's lock file gone also loads the state again.

**Cost.** The node's links are interrupted once, as after a remount.

**Test.** `test_operator_adopts_a_spool_that_was_replaced_while_it_was_open` failed before the fix.
