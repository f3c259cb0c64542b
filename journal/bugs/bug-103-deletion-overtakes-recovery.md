# A queued deletion overtakes the recovery before it

**Found by** the testers of the spool, the operator's tools and the history, all models. With `fleet resend` and `fleet cancel` queued between contacts, the
cancellation deleted the only copy. `export` and `send-unidentified` had the same race.

**Cause.** The ground sent a command once its predecessors had started, and during a store outage it sent cancellations at once.

**Fix.** The queue holds a deletion until every earlier command that copies the same content is final (`deletion_guard.cpp`). A ground node without the log
cannot know those commands, so the client marks what it signs during an outage, and the satellite then keeps `conflict`, `failed` and unidentified content.
We did not make all commands wait for a recovery: it shares a worker with `send`, for which no command may wait.

**Cost.** Such content cannot be deleted from the ground while the store is down.

**Test.** `tests/system/test_queued_recovery.py`.
