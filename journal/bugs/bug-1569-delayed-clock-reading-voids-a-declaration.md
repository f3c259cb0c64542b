# A delayed clock reading makes `send-watched` omit a finished file

**Found by** a tester of the fixes, a model, in the fix of [bug 1563](bug-1563-delayed-declaration-covers-a-later-write.md). A relay was paused for 4 s while the reading passed it, and the command omitted a file that was 2 s older than its signature.

**Cause.** The first reading was used however late it was, and its delay dated the signature earlier.

**Fix.** The satellite answers a copy whose departure is uncertain by over 1 s with a new reading. It starts the fifth such copy in a row with the early date, so that a slow path still ends the command.

**Cost.** About 11 s more on a path whose delay always exceeds 1 s.

**Test.** `DelayedClockReadingBackdatesADeclarationOnlyIfEveryReadingIsDelayed`.
