# `rotate-key` overwrites a configured key in the state directory

**Found by** the fourth tester of the operator's tools, a model. `rotated_key_file` had the name of a private key that was in the state directory. The rotation succeeded, and the node no longer started.

**Cause.** The second copy of the rotated key takes that name in the state directory.

**Fix.** If that file is a configured key or certificate, the copy gets the suffix `.rotated`. Rejecting the configuration would have stopped a working node at its upgrade.

**Cost.** None.

**Test.** `test_rotation_keeps_a_configured_key_in_the_state_directory`.
