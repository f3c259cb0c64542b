# The command log can outgrow a readable snapshot

**Found by** the engineer of the commands, a model, by reading.

**Cause.** Since [bug 1161](bug-1161-deletion-guard-forgets-a-failed-copy.md), finished copy commands are never evicted, and they did not count toward the 50,000 commands.
Each snapshot has all of them, and the S3 client reads at most 64 MiB, so a larger snapshot would have ended all ordered commands for good. About 2,400 waiting commands of 14 kB had the same effect.

**Fix.** A ground node refuses a copy command beyond 10,000, and any command beyond 44 MiB of waiting and copy commands. The manual shows how to start a new log.
The 16 MiB of finished commands now also count an outcome that has no reply. Evicting copies and refusing each later deletion once was rejected: a refusal could no longer name the copy that it warns about.

**Cost.** One pass over the table for each submission, and a manual step after 10,000 copies. Older ground nodes do not apply the limits.

**Test.** `CopyCommandsAreLimitedUntilTheLogIsRemoved` and `LargeCommandsAreRefusedBeforeASnapshotBecomesUnreadable`.
