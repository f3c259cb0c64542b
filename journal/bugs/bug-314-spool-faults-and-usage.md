# Bug 314: a read-only or full spool looked healthy

**Found.** By the testers of the spool and the tools, both models. A spool that became read-only had no fault, and a
full one on a small volume showed 0%.

**Cause.** The check of the volume only looked for two paths, and the reported capacity was `spool_bytes`.

**Fix.** The check opens the lock for writing. After any I/O error, the node also writes and syncs a probe file. The
reported capacity is limited by the volume, and a refusal by the volume marks its tenant as refused.
The first version assumed a periodic check, which in fact ran only during a fault. Its unit tests called the check directly.

**Cost.** The fault lags by up to 10 s. The volume is measured at each submission, and every 10 s while it is the limit.

**Test.** `test_running_node_reports_a_spool_that_fails_writes`,
`SpoolVolumeTest.VolumeThatFailsWritesIsAFaultUntilItWorksAgain` and `UsageShowsAFullVolume`.
