# Bug 1021: the repetition of a damaged, queued file aborted the satellite

**Found.** By the second tester of the history, a model. No release has the bug.

**Cause.** Since the fix of bug 409, a repetition can fail a transfer that the sender has not opened. The table of valid
phase transitions lacked that one, so an internal check aborted the process.

**Fix.** A queued transfer can become idle, as one in every other phase already could.

**Cost.** None.

**Test.** `RepeatedIdTest.DamagedCopyOfAFileThatIsNotOpenFailsAndIsReplaced`.
