# A deletion through an older ground node overtakes its recovery

**Found by** the engineer of the commands, a model, by reading. A `cancel` that was issued through a ground node without the deletion guard
deleted the only copy, although the `resend` before it had failed.

**Cause.** Only an upgraded ground node marked a deletion as dependent, and the satellite took an absent mark for "independent".

**Fix.** The mark has three values. The satellite deletes `conflict`, `failed` or unidentified content only if an upgraded ground node has checked the command,
at its signature or at its sending.

Rejected: a guard in the satellite's journal, which cannot know a copy command that never arrived. Deferring the deletion was rejected too, because an older ground node
then blocks every later command for 7 days.

**Cost.** Such content cannot be deleted from the ground until one ground node is upgraded. That includes a conflict that the cancellation itself has caused.
A first version exempted a conflict that was newer than the command, but a tester showed by reading that a wrong clock then permits the loss.

**Test.** `test_deletion_through_a_ground_node_of_an_earlier_release_keeps_the_only_copy`, and
`test_cancellation_through_an_earlier_release_keeps_a_conflict_of_any_age`.
