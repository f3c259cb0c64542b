# A delayed `send-watched` releases a partial file

**Found by** the fourth tester of the fleet's history, a model. The satellite's clock was 60 s slow, and a fade delayed the command by 5 s. It then covered a file that was begun 2 s after its signature.

**Cause.** The satellite subtracted the command's age from its own clock. That age omitted the time in the links' queues.

**Fix.** The ground first asks for a reading of the satellite's monotonic clock. Each copy then carries that reading plus the time since its arrival, which cannot be later than the copy's departure.
The satellite counts the age from there, so any delay dates the signature earlier, never later. The reading travels in a route message, which older ground nodes ignore. A reading in every report would have cost all fleets bandwidth.

**Cost.** One more round trip, and at least 0.4 s, for `send-watched`. It omits a file that is older than the signature by less than the links' delay; repeat the command. One test therefore repeats a command that has refused all files. A copy from an older ground node behaves as before.

**Test.** `DelayOfACopyDoesNotPostponeTheIssueTimeOfADeclaration`.
