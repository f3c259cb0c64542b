# The manual's live backup restored a partial file

**Found by.** The tester of the store's fixes, a model.

**Symptom.** One `tar` in the documented order restored a release as a hard link to its partial staged copy. Another tester found
that it also dropped the tenants' ACLs.

**Cause.** With several operands, GNU tar archives a repeated inode as a link, even if it has one name.

**Fix.** The manual gives separate commands with one operand each, and `--acls`.

**Failed attempt.** The program could publish a copy, so that no release ever has the inode of a partial file. A trial of those steps under GNU tar 1.34
on ext4 failed: the complete copy got the inode number of a temporary record that had just been deleted, and tar archived it as a link to that record.
The file system chooses inode numbers, so no program that deletes files is safe from that command.

**Second reading.** The argument holds. The wrong bytes are in the archive, and the tenant can read them before any node starts. A restored store counts as a
copy, so that file gets no receipt, and `fetch`, `deliver` and `verify` check its hash.

**Cost.** None.

**Tests.** `test_documented_backup_that_overlaps_a_release_needs_an_adoption` runs the manual's commands.
`test_one_archive_of_several_operands_holds_no_partial_release` is expected to fail.
