# Bug 308: requests acted on a transfer that had been replaced

**Found.** By the tester of the spool, a model. Directly after the replacement of a `failed` copy, the status was still
`failed`, and a confirmed cancellation was dropped. Fault seed 102232 shows it too.

**Cause.** The sender kept the old transfer until a transaction had retired it. The spool skips an update of a replaced
record, and that counted as a success.

**Fix.** The sender retires the old transfer at once. A request in a running transaction is repeated for the
replacement.

**Cost.** None.

**Test.** `RepeatedIdTest.ReplacementIsVisibleAtOnceAndGetsAConcurrentCancellation`.
