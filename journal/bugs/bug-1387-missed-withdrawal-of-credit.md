# Bug 1387: an idle neighbor that missed a withdrawal overfilled the buffer

**Found.** By the fixer of [bug 515](bug-515-late-repair-and-buffer.md), a model.

**Cause.** An idle peer's withdrawn credit went to other accounts at once, before the peer knew.

**Fix.** It now waits for the peer's confirmation, as that of a sending peer does, unless the link is silent.

**Open.** A peer that starts sending during an outage can still use its old credit afterwards. Waiting for its confirmation too passed the simulator's tests,
but leaves a dead link its credit for 30 s, when rerouted traffic needs that memory. The excess is at most that credit, and loses nothing.

**Cost.** A source gets the credit of idle neighbors about a second later.

**Test.** `PeerThatHasMissedAWithdrawalDoesNotOverfillTheBuffer`. `PeerThatReturnsFromAnOutageDoesNotOverfillTheBuffer` is expected to fail.
