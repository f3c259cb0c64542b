# A guarded deletion blocks the commands of an older ground node (open)

**Found by** the tester of the record, a model, in a mixed fleet under load. The only upgraded ground node accepted a `cancel` for a satellite with an earlier `resend`, and was then lost.
The satellite's later commands, except `logs`, waited without a fault. No data is lost.

**Cause.** The satellite ignores a deletion that needs the guard and lacks its signature, and an older ground node sends nothing behind a waiting command.

**Not fixed.** No fix was built. Running the deletion could remove a resent copy of a product. Refusing it would let an older ground node fail a deletion that an upgraded one holds.
The wait ends when an upgraded ground node runs, or when the deletion expires.

**Test.** `test_guarded_deletion_blocks_no_command_of_an_earlier_ground_node`, expected to fail.
