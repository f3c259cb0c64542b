# Bug 403: repetitions and manifests exhausted memory

**Found.** By the testers of the spool and the guards, both models. The satellite aborted under concurrent repetitions,
and with a backlog of files with metadata during a store outage.

**Cause.** Only a writer reserved memory, and a repetition has none. The limit on open files ignored the size of their
manifests.

**Fix.** A repetition reserves its buffers, but no bytes. One is always admitted, so a full spool still answers it. The
sender drops parsed metadata, and opens no further file while manifests take a sixteenth of the memory. Each tenant may
still open 256.
The verification reads into aligned memory, because each connection's thread otherwise kept a buffer of 2 MiB.

**Cost.** Concurrent repetitions can get 507, and a small satellite has fewer files in flight.

**Test.** `test_concurrent_repetitions_count_against_the_memory_limit`, `PayloadHandlerTest.VerificationLeavesNoBufferInItsThread` and
`SenderMemoryTest.MemoryLimitBoundsTheManifestsThatWaitForReceipts`.
