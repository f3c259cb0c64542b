# A restored bucket gave a receipt for an absent file

**Found by.** The third tester of the operator's tools, a model.

**Symptom.** A live backup read `objects/` before a release and the ledger after it. After the restore, the satellite deleted the only copy.

**Cause.** On S3 the ledger record alone proved a publication. The fix of bug 116 covered only directories.

**Fix.** A record needs its object, an operator's answer, or to have been committed in this copy of the store. The server sets `Last-Modified`,
so a record of that time for `origin` is wrong in every copy. An adoption also counts as a copy. `--as lost` acts as a cancellation, after which
the satellite keeps its file for `fleet resend`. Copying a new object to the old key was rejected: a paused node could repeat that after the tenant's removal.

**Cost.** One HEAD whenever a node meets an existing ledger record, and two GETs for each check of the store, or three in a copy. After a restore or move, each
removed file that a satellite asks for needs `store resolve`, and the first start reads the release logs.

**Open.** As in bug 116, a restore that leaves `origin` untouched equals a tenant's removal. So does a replica that keeps `Last-Modified`.

**Failed attempt.** So that `--as lost` needs no `fleet resend`, a prototype copied the new object to the old key by a conditional PUT. The expected failure
`test_file_that_is_resolved_as_lost_in_a_bucket_is_delivered_again` passed. But when a proxy delayed that PUT and the node was restarted, the file was acknowledged,
its tenant removed it, and the delayed PUT published it again. No condition of a PUT tells a removed object from one that never existed.

**Tests.** `tests/system/test_bucket_restore.py`. Its `test_restore_of_a_bucket_in_place_gives_no_receipt_for_an_absent_file` is expected to fail.
