# A guarded deletion blocks the commands of an older ground node

**Found by** the tester of the record, a model, in a mixed fleet under load. The only upgraded ground node accepted a `cancel` for a satellite with an earlier `resend`, and was then lost.
The satellite's later commands, except `logs`, waited without a fault. No data is lost.

**Cause.** The satellite ignores a deletion that needs the guard and lacks its signature, and an older ground node sends nothing behind a waiting command.

**Fix.** The satellite waits for the guard only while it runs a copy command, and then for 5 s and four copies of the deletion. It then treats the deletion as one that an
older ground node has accepted: it keeps `conflict`, `failed` and unidentified content, and refuses a product, which may contain a resent copy. The journal records that answer.

Rejected: a reply "started", which older ground nodes ignore for a deletion. A guard signature in the logged command would be older than a copy command that is confirmed later.

**Cost.** In a mixed fleet, such a deletion exits with 6 if no upgraded ground node can send it in that time, as during a store outage. It must then be issued again.
That includes an ordinary file that the ledger's cancellation has made a conflict during the wait.

**Test.** `test_guarded_deletion_blocks_no_command_of_an_earlier_ground_node`.
