# Three ways around the deletion guard

**Found by** the tester of the command fixes, a model. Each deleted the only copy: a cancellation that was repeated after an outage had refused it, a `cancel --product` after a
`resend` into that product, and a ground node of eda05ab that sent a held deletion from the shared log.

**Cause.** Any failed deletion counted as the warning about all earlier copies. A successful resend counted although the deletion covered its copy. Only the sender enforced the guard.

**Fix.** A refusal names every copy command that it concerns, and permits a repetition only for those. A resend reports the product of its copy, whose cancellation then fails
once. While a copy can block deletions, the client marks them, and the satellite starts them only with a second signature that a ground node adds after the check.

**Cost.** Marked deletions need a contact of an upgraded ground node. A deletion that is issued through an older ground node has no mark. A `cancel --product` more than
10 minutes after the resend deletes the copy like any other member.

**Test.** `DeletionGuardTest`, `test_product_cancellation_keeps_the_resent_copy` and `test_ground_node_of_an_earlier_release_cannot_start_a_guarded_deletion`.
