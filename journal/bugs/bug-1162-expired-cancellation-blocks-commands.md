# An expired cancellation blocks a satellite's later commands

**Found by** the third tester of the fixes, a model, with a restarted ground node whose station ran 0.2.0. It was a regression of [bug 1056](bug-1056-isolated-fast-clock-expires-commands.md).

**Cause.** Without another clock, the expired cancellation was neither sent nor ended, and it could not be withdrawn. It still counted as a waiting command.

**Fix.** It blocks no later command. The ledger records the cancellation in any case.

**Cost.** It is listed as `waiting` until its expiry is confirmed.

**Test.** `CancellationWithAnUnconfirmedExpiryBlocksNoLaterCommand`.
