# Bug 1592: after an upgrade, a restore by rsync gave a receipt for an absent file

**Found.** By the fourth tester of the operator's tools, a model, in the fix of bug 116. The backup had the proof of a file without the file.

**Cause.** A backup from before the upgrade lacks `origin`, so `rsync -a --delete` deleted that record, and the node created it again as the original's,
because `format` had kept its inode. And an `origin` that root's `usage` had created belonged to root, so the node could not update its time.

**Fix.** Each check also updates the modification time of `format`, once `origin` exists. Root gives a new `origin` to the store's owner.

**Cost.** A second `utimensat` every 2 s.

**Tests.** `tests/system/test_restore_after_upgrade.py`.
