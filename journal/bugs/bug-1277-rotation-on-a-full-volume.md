# A key rotation on a full volume blocks later commands

**Found by** the third tester of the pages and plans, a model. Another program had filled the state volume. `rotate-key` never answered, and a `cancel` waited behind it.

**Cause.** The rotation waits for the second copy of the new key, in the state directory, and that write had no space.

**Fix.** It uses the spool's reserve, as the command journal does.

**Cost.** One block of the reserve.

**Test.** `test_key_is_rotated_on_a_full_state_volume`.
