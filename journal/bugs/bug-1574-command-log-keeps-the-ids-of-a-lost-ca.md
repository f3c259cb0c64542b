# The command log keeps the IDs of a lost CA

**Found by** a tester of the fixes, a model. After the procedure for a lost `ca.key`, `upload --all` omitted a silent satellite whose old ID was now revoked, and kept a dead one.

**Cause.** The fix of [bug 1566](bug-1566-reports-keep-the-ids-of-an-old-ca.md) left the command log, whose targets have the old IDs too.

**Fix.** The procedure also starts a new command log.

**Cost.** The old commands' results are gone, and the operator checks first that no deletion depends on them. `--all` covers a satellite only after its first report with the new key.

**Test.** `test_procedure_for_a_new_ca_leaves_no_report_with_an_old_id`, which takes the paths from the manual.
