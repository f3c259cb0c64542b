# A tenant's ledger fills one directory

**Found by.** The project's own journal.

**Symptom.** On ext4 without `large_dir`, a tenant's files wait after about 3 million releases. Nothing is lost.

**Cause.** Each release keeps two names in `ledger/TENANT/`, and the index of such a directory has only two levels.

**Open.** No fix fits a node-by-node upgrade. A node of 0.2.0 commits a file ID by creating `ledger/TENANT/FILE_ID.json` exclusively, and looks
for no other name. If an upgraded node recorded a release elsewhere, or removed that name, the older node would release the file ID again.
The name is also the manifest that tenants read. So every release needs an entry in that directory. Moving the proofs would only double the
limit. A new layout needs a store format that excludes older nodes, and was not implemented.

**Second reading.** The argument holds. Using another directory only after `ENOSPC` is unsafe too: that error depends on the name's leaf of the
index, whose space a removed marker frees, so an older node can create the name later.

**Failed attempt.** A prototype spread the records and markers over 256 subdirectories. The expected failure passed, but a ground node of 0.2.0 then refused the
whole store, because its ledger had "lost the record" of the first release, and it released nothing. The change was dropped.

**Cost.** None.

**Test.** `StagedContentTest.ReleasesMoreFilesThanOneDirectoryHolds` is expected to fail.
