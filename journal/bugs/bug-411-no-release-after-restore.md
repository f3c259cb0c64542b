# A running node released nothing after a restore

**Found by.** The testers of the fault seeds and of the tools, both models.

**Symptom.** A backup without `ledger/TENANT` stopped that tenant until a restart. Under the packaged unit, a replaced store
directory was read-only.

**Cause.** The node never created a ledger directory twice, a rule from before the history. The bind mount of `ReadWritePaths=`
ends with its directory.

**Fix.** The node creates the directory again, and the marks and the history detect lost records. A process cannot repair its
sandbox, so under the packaged unit it exits once a store, or the directory of a moving watch, is read-only and has another inode than at the
start. systemd then mounts it anew. A directory that stays read-only causes no second exit.

**Cost.** One restart for each replacement, and one `access` a second for each directory.

**Tests.** `GuardedStoreTest.ResumesAfterARestoreThatLosesOnlyUnacknowledgedRecords`, `test_sandboxed_node_resumes_after_a_restore` and
`test_sandboxed_watch_removes_files_from_a_late_directory`. They create the unit's mounts themselves, without systemd.
