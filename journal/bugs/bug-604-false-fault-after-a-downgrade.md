# Bug 604: a downgraded satellite reported a false fault

**Found.** By the tester of the operator's tools, a model. Version 0.2.0 reported `this node had other state`.

**Cause.** It compares the first line of the binding file with `state.id`, and later versions put the spool's ID there.

**Fix.** The node copies the spool's ID to `state.id`, after the binding file, so that a crash between the two is harmless.
That copy must not vouch for a spool that is gone, so a fourth line marks a record that names a spool. Earlier versions ignore it.

**Cost.** One more file in the state directory.

**Test.** `test_downgraded_satellite_recognizes_its_state`, and `test_node_reports_a_spool_that_was_removed_with_its_id_file` for the fourth line.
