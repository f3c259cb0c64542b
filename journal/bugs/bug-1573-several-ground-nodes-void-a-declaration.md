# With several ground nodes, one delay makes `send-watched` omit a finished file

**Found by** a tester of the fixes, a model. With five or six ground nodes, one pause of a relay made the command refuse a file that was 3 s older than its signature.

**Cause.** The fix of [bug 1569](bug-1569-delayed-clock-reading-voids-a-declaration.md) counted the copies of all ground nodes, which share one delayed reading.

**Fix.** Delayed copies within 0.5 s count once, so a new reading has at least 2 s to take effect.

**Cost.** On a path that is always slow, several ground nodes no longer shorten the wait below 2 s.

**Test.** `SimultaneousCopiesWithOneDelayedClockReadingDoNotBackdateADeclaration`.
