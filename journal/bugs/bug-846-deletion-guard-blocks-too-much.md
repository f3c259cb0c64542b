# The deletion guard refused ordinary cancellations and blocked other commands

**Found by** the tester of the command fixes, a model. 21 of 30 cancellations that were issued during a store outage failed, and an upload waited as long as a deferred `resend`.

**Cause.** The ledger told the transfers of the cancellation first, so they were `conflict` when the unordered commands arrived. A held deletion counted as a waiting command.

**Fix.** Once the log has an unordered deletion, the ground checks it against all copy commands, whatever their sequence numbers. With that signature, the satellite deletes
a conflict that is only a cancellation. Later commands pass a held deletion.

**Cost.** An unordered deletion also waits for a later copy of its content.

**Test.** `test_cancellation_of_a_store_outage_deletes_the_conflict_that_it_causes` and `test_cancellation_that_waits_for_a_copy_blocks_no_upload`.
