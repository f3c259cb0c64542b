# A guarded deletion blocks the commands of an older ground node

**Found by** the tester of the record, a model, in a mixed fleet under load. The only upgraded ground node accepted a `cancel` for a satellite with an earlier `resend`, and was then lost.
The satellite's later commands, except `logs`, waited without a fault. No data is lost.

**Cause.** The satellite ignores a deletion that needs the guard and lacks its signature, and an older ground node sends nothing behind a waiting command.

**Fix.** The satellite waits for the guard only while it runs a copy command, and then for 5 s and four copies of the deletion. It then fails the deletion, keeps the content,
and records that answer in its journal.

Rejected: a reply "started", which older ground nodes ignore for a deletion. A guard signature in the logged command would be older than a copy command that is confirmed later.
A first version deleted an ordinary file, but the guard can refuse that too, after a `resend` of it has failed.

**Cost.** In a mixed fleet, such a deletion exits with 6 if no upgraded ground node can send it in that time, as during a store outage. It must then be issued again.

**Test.** `test_guarded_deletion_blocks_no_command_of_an_earlier_ground_node` and `UnguardedDeletionStartsOnlyAfterTheRunningCopyAndItsTimeout`.
