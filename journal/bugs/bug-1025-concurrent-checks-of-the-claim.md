# Bug 1025: concurrent checks took a remounted spool for the claimed one

**Found.** By the tester of the spool's fixes, a model, by reading. No release has the bug.

**Cause.** The check tries to lock the spool, and takes a conflict for the node's own lock. On a new mount, it could be that of another check.

**Fix.** A mutex keeps the checks apart.

**Cost.** Concurrent acceptances wait for each other's three system calls; not measured.

**Test.** `SpoolClaimTest.ConcurrentChecksAllRefuseASpoolThatWasMountedAgain`.
