# An unguarded deletion claims to keep a cancelled file

**Found by** the tester of the fixes to the commands, a model. It was a lead from reading: the command failed with "was kept" although the spool had no copy.

**Cause.** The refusal of [bug 1165](bug-1165-guarded-deletion-blocks-an-older-ground-node.md) applied in every state.

**Fix.** It no longer applies to a cancelled or acknowledged file.

**Cost.** None.

**Test.** `test_unguarded_deletion_does_not_claim_to_keep_a_cancelled_file`.
