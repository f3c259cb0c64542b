# Transient read errors on a full volume fail an intact file

**Found by** fault seed 111559 at 1dd5a0e. No release has the bug.

**Cause.** A read counts as damage if it fails 16 times while a probe file works. A probe that failed with ENOSPC counted as working, although it had read nothing.

**Fix.** A read that can fail a transfer needs a complete probe. A start and a cancellation still accept a full volume, because it needs both to drain and neither fails a transfer.
Reading an existing file as the probe was rejected: the page cache would answer it.

**Cost.** On a volume without a free block, a file with a real bad block stays active, with a read error, until a block is free.

**Test.** `VolumeProbeTest`.
