# A deletion ignores a failed `resend` that other commands have evicted

**Found by** the third tester of the fixes, a model. After about 1,400 `fleet logs` commands, `fleet cancel` deleted the only copy with exit code 0.

**Cause.** The guard read the copy commands from the table of finished commands, which evicts the oldest beyond 16 MiB.

**Fix.** The table never evicts a `resend`, `export` or `send-unidentified`. A second budget would only have postponed the loss. An evicted refusal only causes another refusal.

**Cost.** Each such command stays in every ground node's memory and in the log's snapshots. Ground nodes of an earlier release still evict them.

**Test.** `FailedCopyOutlastsOtherFinishedCommands`.

[Bug 1264](bug-1264-command-log-grows-beyond-a-readable-snapshot.md) has since limited their number.
