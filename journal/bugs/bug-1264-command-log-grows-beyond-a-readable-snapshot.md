# The command log can outgrow a readable snapshot

**Found by** the engineer of the commands, a model, by reading.

**Cause.** Since [bug 1161](bug-1161-deletion-guard-forgets-a-failed-copy.md), finished copy commands are never evicted, and they did not count toward the 50,000 commands.
Each snapshot has all of them, and the S3 client reads at most 64 MiB, so a larger snapshot would have ended all ordered commands for good. About 2,400 waiting commands of 14 kB had the same effect.

**Fix.** A ground node refuses a copy command beyond 10,000, and any command beyond 44 MiB of waiting and copy commands. The manual shows how to start a new log.
The 16 MiB of finished commands now also count an outcome that has no reply. Evicting copies and refusing each later deletion once was rejected: a refusal could no longer name the copy that it warns about.

**Second fix.** That limit counted every copy. The table now keeps only those that can refuse a deletion: one that has not succeeded, and a `resend` whose copy may be in a product.
It also keeps later copies of the same file, without which it would refuse a deletion by mistake. All others are evicted like any finished command, so they need no new log.

**What remains, and why.** The guard must tell every set of failed copies from every other one, so its records grow without a bound, and a snapshot has one. Evicting them was the previous behavior,
which deleted an only copy (bug 1161). A snapshot in several records, or a summary, would be a new format: an older ground node would read a part of it as the whole log, and permit that deletion.
The same bound excludes 50,000 waiting commands of 16 KiB, which are 800 MB.

**Cost.** One pass over the table for each submission, and a manual step after 10,000 such copies. Older ground nodes do not apply the limits.

**Test.** `CopiesThatCanRefuseNoDeletionAreNotLimited`, `ResendThatMayBeInAProductOutlastsOtherFinishedCommands`, `SuccessAfterAFailedCopyOutlastsOtherFinishedCommands`, `CopyCommandsAreLimitedUntilTheLogIsRemoved`
and `LargeCommandsAreRefusedBeforeASnapshotBecomesUnreadable`. `CopyIsAcceptedAfterTenThousandFailedCopies` and `LargeCommandIsAcceptedBelowTheCountLimit` are expected to fail.
