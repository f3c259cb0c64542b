# A restore of the store undoes a withdrawal

**Found by** the tester of the leads, a model. The withdrawn command ran, and no node reported a fault.

**Cause.** Only the ledger's records advanced the store's history, by which the nodes detect a restore.

**Fix.** A withdrawal, and each submission of commands other than `logs`, adds an event to the history before its answer.

**Cost.** One ledger record and one history entry for each. A backup that is older than the last command needs `store adopt`. A submission whose event cannot be written is
still confirmed, because its commands will run.

**Test.** `test_store_that_has_lost_a_command_or_withdrawal_is_refused`.
