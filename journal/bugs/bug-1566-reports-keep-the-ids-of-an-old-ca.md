# Reports keep the IDs of a lost CA

**Found by** the fourth tester of the operator's tools, a model. After the procedure for a lost `ca.key`, a revocation hid the silent satellite that had had the same ID, and a dead satellite could not be removed.

**Cause.** The procedure left the stored reports, whose IDs only the old CA gives a meaning.

**Fix.** The procedure removes both copies of them. A comparison of names would have kept the dead satellite for good.

**Cost.** A satellite is listed again only after its first report with the new key.

**Test.** `test_procedure_for_a_new_ca_leaves_no_report_with_an_old_id`, which takes the paths from the manual.
