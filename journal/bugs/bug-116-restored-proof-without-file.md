# A restored proof gave a receipt for an absent file

**Found by.** The tester of the operator's tools, a model.

**Symptom.** `tar` read a tenant's directory before a release and `.crossflow/` after it. The restored store acknowledged the
file.

**Cause.** A proof without a file counted as a file that its tenant had taken.

**Fix.** The record `origin` holds its own inode number and birth time, so a copy of the store is recognized. Proofs and intents
that are written in a copy name that copy. Any other proof needs the intact file, or an operator. The inode of each proof cannot
serve, because compaction replaces it. An adoption renews `origin`, and a store without that record is a copy if its `format` was
modified before its birth time, or created over 10 s after the start of a history chain. The latter covers a restore without modification times; on a volume
without birth times it uses the change time, so `chown` also counts as a copy there. Open: a restore in place that keeps `origin` and needs no adoption, which leaves the same state as a tenant's removal.
A receipt that was signed before the restore and is still queued on a link also arrives, which the first reproduction
relied on by accident.

**Why the rest cannot be fixed.** Take a store with one release whose receipt was lost. In one history its tenant removes `TENANT/`, as it may. In the
other, `rsync --delete` restores a backup that read the store's root before the release and `.crossflow/` after it; that removes `TENANT/` and
touches nothing else. The states are identical, including every inode of `.crossflow/`. The first needs a receipt without an operator, and the second must not get one.
A witness file in the tenant's directory disappears in both. That directory's modification time differs only if the restore sets it, and only until the next change.

**Second reading.** That argument assumed that nothing in `.crossflow/` changes between the backup and the restore, which a node can prevent. Each check now
updates the modification time of `origin`, so `rsync -a --delete` replaces that inode and the store is a copy. The argument still holds for
`--checksum`, and for a backup from after the last check. `--inplace` leaves only an older modification time, which a clock step also causes.

**Cost.** One `utimensat` every 2 s. After a restore or a move of the store, each taken file that a satellite asks for again needs `store resolve`, and a
batch of proofs takes a block.

**Tests.** `test_restored_proof_gives_no_receipt_for_an_absent_file`,
`test_restore_by_rsync_gives_no_receipt_for_an_absent_file`, `test_adopted_restore_in_place_gives_no_receipt_for_an_absent_file` and
`test_proof_of_an_earlier_version_counts_only_in_the_original_store`. `test_restore_in_place_gives_no_receipt_for_an_absent_file`
is expected to fail.
