# A running node released nothing after a restore

**Found by.** The testers of the fault seeds and of the tools, both models.

**Symptom.** A backup without `ledger/TENANT` stopped that tenant until a restart. Under the packaged unit, a replaced store
directory was read-only.

**Cause.** The node never created a ledger directory twice, a rule from before the history. The bind mount of `ReadWritePaths=`
ends with its directory.

**Fix.** The node creates the directory again, and the marks and the history detect lost records. A process cannot repair its
sandbox, so the manual names the volume's mount point; a unit that names the store itself still needs a restart.

**Cost.** None.

**Tests.** `GuardedStoreTest.ResumesAfterARestoreThatLosesOnlyUnacknowledgedRecords` and
`test_sandboxed_node_resumes_after_a_restore`, whose second case is expected to fail.
