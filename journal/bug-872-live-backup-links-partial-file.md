# The manual's live backup restored a partial file

**Found by.** The tester of the store's fixes, a model.

**Symptom.** One `tar` in the documented order restored a release as a hard link to its partial staged copy. Another tester found
that it also dropped the tenants' ACLs.

**Cause.** With several operands, GNU tar archives a repeated inode as a link, even if it has one name.

**Fix.** The manual gives two commands with one operand each, and `--acls`. The program is unchanged, so the single command
still has this result.

**Tests.** The tester's script with the two commands. The repository has no test of this procedure.
