# Bug 502: a lost coordinator was trusted after a merge

**Found.** By the tester of the network, a model. A tenant got nothing for over a minute.

**Cause.** An idle announcement is valid for 80 s. A satellite that had missed its probe rejected the successor, and nobody probed again.
The reverse also failed: an idle coordinator that returned was rejected until its next announcement, for up to 20 s.

**Fix.** A rejected rival that runs rounds causes a probe of the idle coordinator, in any domain. Accepting the rival at once would have
deposed live coordinators.

**Cost.** One flooded probe when a satellite joins an idle fleet.

**Test.** `MergeTest.AJoiningSatelliteReplacesAnIdleCoordinatorThatIsLost` and `AnIdleCoordinatorThatReturnsDeposesItsSuccessor`.
