# Bug 1412: `merge` accepted a host's part with missing members

**Found.** By a reviewer of changed tests, a model. No release has the bug.

**Cause.** To read the parts of earlier versions, the decoder accepted a short array for every structure, even an empty one. Such a part hid its violations.

**Fix.** Only the members that a later version has added may be absent: one of `UserProgress` and three of `RunObservations`.

**Cost.** None.

**Test.** `HostRecordFileTest`.
