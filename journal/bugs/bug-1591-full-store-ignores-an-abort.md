# Bug 1591: a store that refused writes kept the space of an aborted upload

**Found.** By the fixer of bug 1297, a model, by reading. It was reproduced in the simulated transfer network.

**Cause.** A ground node passed only cancellations to a failed store, and a discard had to write its decision before it removed anything.

**Failed attempt.** Passing the abort on freed nothing, because that write failed.

**Fix.** The node passes aborts on. If the decision cannot be written, it first removes the content, as a collector does with an attempt that the ledger
does not name. A publication would detect that loss, and a complete object on S3 stays.

**Cost.** A few more calls to a failing store for each abort.

**Test.** `StreamingIntakeTest.AbortFreesAStoreThatRefusesWrites`.
