# A deletion through an older ground node overtakes its recovery

**Found by** the engineer of the commands, a model, by reading. A `cancel` that was issued through a ground node without the deletion guard
deleted the only copy, although the `resend` before it had failed.

**Cause.** Only an upgraded ground node marked a deletion as dependent, and the satellite took an absent mark for "independent".

**Fix.** The mark has three values. The satellite deletes `conflict`, `failed` or unidentified content only if an upgraded ground node has checked the command,
at its signature or at its sending. The exception is a conflict that the cancellation itself has caused, which is newer than the command.

Rejected: a guard in the satellite's journal, which cannot know a copy command that never arrived. Deferring the deletion was rejected too, because an older ground node
then blocks every later command for 7 days.

**Cost.** Such content cannot be deleted from the ground until one ground node is upgraded. The exception compares the satellite's clock with the signer's.

**Test.** `test_deletion_through_a_ground_node_of_an_earlier_release_keeps_the_only_copy`, and for the exception
`test_cancellation_through_an_earlier_release_deletes_the_conflict_that_it_causes`.
