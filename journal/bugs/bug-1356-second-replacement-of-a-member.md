# Bug 1356: a second replacement of a member reused the original's ID

**Found.** By the third tester of the clients, a model. `send --product P --replaces R` exited with 6 if R was itself a replacement.

**Cause.** The ID was derived from the replaced ID only if that was the member's first.

**Fix.** It is always derived from the replaced ID.

**Cost.** If such a command for an ID that the user chose is repeated across the upgrade, it sends the file twice. Both count as one member.

**Test.** `test_replacement_of_a_replacement_has_a_new_id`.
