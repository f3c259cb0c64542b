# A store that refused writes ignored the abort of an upload

**Found by.** The fixer of bug 1297, a model, by reading. It was reproduced only in the simulated transfer network.

**Symptom.** A store that had failed its write probes, as a full one does, kept the space of an aborted upload.

**Cause.** The ground node passed only cancellations to a failed store.

**Fix.** It passes aborts too.

**Cost.** None.

**Test.** `AbortFreesAStoreThatRefusesWrites`.
