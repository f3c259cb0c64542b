# Hung maintenance was never repeated

**Found by.** The project's own journal.

**Symptom.** By reading: a collection or a check that hangs is not started again, and maintenance threads outlive the static
destructors.

**Cause.** These calls had no timeout handler, and the threads are detached.

**Fix.** A collection is repeated after the call timeout. A process whose maintenance still runs exits without static destructors;
that crash was never reproduced, and has no test. A check is repeated too. The repetition compares the identity and the heads, and skips
the audit that still runs. A first version opened a new session instead, which would never have let an import of over five minutes finish. The repetition
still waits for a check that hangs while it opens the store or compares heads.

**Cost.** A collection of over five minutes can overlap the next one.

**Tests.** `CollectionThatHangsIsRepeated`, `CheckThatHangsIsRepeated` and `CheckDuringAnAuditKeepsTheSessionAndDetectsALoss`.
