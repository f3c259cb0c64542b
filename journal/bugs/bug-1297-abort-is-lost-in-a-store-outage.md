# A short outage of the store lost the abort of an upload

**Found by.** The tester of the store's fixes, a model.

**Symptom.** A satellite restarted during an upload, and had its next contact 70 s later. The store was absent for 8 s of it, and kept the upload's space.

**Cause.** All four repetitions of the abort were due at that contact, and left in one request.

**Fix.** Each delay starts at the previous abort. Two more aborts follow each reply that reports a failed store.

**Cost.** One query every 48 s for each pending abort while a store has failed. An abort is still not acknowledged, so the lease remains the fallback.

**Test.** `AbortOutlastsAStoreOutageAtALateContact`.
