# One failed store backdates the revocation of a fast ground node

**Found by** the second tester of the command fixes, a model. With one of two stores unmounted, `keys revoke` gave no warning, and `releases fetch` refused the node's files in both.

**Cause.** The fix of [bug 1049](bug-1049-revocation-voids-releases-of-a-fast-node.md) treated any error as the absence of releases.

**Fix.** Each store is read separately, and the date covers the readable ones. The command warns about the others. It does not wait for them, because no outage may delay a revocation.

**Cost.** A later release in an unreadable store still needs a correction of the date in `ca.crt`.

**Test.** `test_revocation_dates_the_releases_of_the_readable_store_and_warns_about_the_other`.

**What remains, and why.** A node can release a file with a clock that has stepped ahead since its last report, and only the unreadable store then has that date. Outside that store, this history equals
one without the release. The first needs a date after the release, which has no bound, and in the second such a date would admit receipts from after the revocation.
`test_revocation_without_the_store_keeps_the_releases_of_a_fast_ground_node_valid` is expected to fail.
