# Bug 409: a damaged copy could not be replaced

**Found.** By the testers of the spool and the clients, both models. A bad block was read forever, a repetition left the
damage that it had found, a large failed copy blocked its replacement, and the repetition of a large file timed out.

**Cause.** Every I/O error counted as temporary. A repetition read the copy only after the body, and changed nothing.
Admission counted both copies.

**Fix.** A read that fails 16 times, while the volume can write and sync a probe file, is damage. A repetition compares
each segment as it arrives. On damage the transfer becomes `failed`, the answer is 503, and the next submission replaces
the copy and keeps its pause. Admission ignores the copy that a file replaces.
The first version also took a failed open for damage, so a wrong owner failed an intact file. A tester, a model, found it.

**Cost.** The spool can exceed its limit by the damaged copy until the replacement is durable.

**Test.** `SpoolVolumeTest.BadBlockIsDamageButAFailedDeviceIsNot`,
`RepeatedIdTest.RetryReadsTheSpooledCopyWhileItReadsTheBody` and
`test_repeated_send_replaces_a_damaged_copy_and_keeps_its_pause`.
