# A running node used a bucket during its restore

**Found by.** The third tester of the operator's tools, a model.

**Symptom.** After an interrupted restore and `aws s3 sync`, acknowledged files were in neither the release log nor `usage`.

**Cause.** The node opened the store once its history and ledger were back, and wrote log entries that the backup also had. The tool kept the newer ones.

**Fix.** Nothing in a bucket shows that a restore has ended, so the operator must say so. A process that has refused a location does not open another copy
of the store there until its restart, or an adoption. A repair of the same copy still needs neither. Starting a node during a restore remains the operator's error.

**Cost.** A restart of each ground node that ran during the restore, and two GETs for each session. A node that starts while a formerly restored
store is damaged also needs a restart after the repair.

**Failed attempt.** To resume without a restart, a prototype opened the copy once its listing had not changed for 5 s. The expected failure
`test_running_ground_node_resumes_after_the_restore_of_a_bucket` passed. But with the tester's restore, which pauses for 15 s, the node took the log entries that were
not yet back for lost, and the restored log kept 52 gaps in each of three runs. Any timeout fails alike, because a restore can pause for longer.

**Test.** `test_running_node_waits_for_the_end_of_a_restore_but_not_of_a_repair`.
