# Bug 314: a read-only or full spool looked healthy

**Found.** By the testers of the spool and the tools, both models. A spool that became read-only had no fault, and a
full one on a small volume showed 0%.

**Cause.** The periodic check only looked for two paths, and the reported capacity was `spool_bytes`.

**Fix.** The check opens the lock for writing, and after any I/O error also writes and syncs a probe file. The reported
capacity is limited by the volume, and a refusal by the volume marks its tenant as refused.

**Cost.** The fault and the capacity lag by up to 10 s.

**Test.** `SpoolVolumeTest.VolumeThatFailsWritesIsAFaultUntilItWorksAgain` and `UsageShowsAFullVolume`.
