# Bug 209: a key that was revoked during a handshake got a session

**Found.** By the tester of the guards, a model. A station learned of a revocation between the second and the fourth flight. The revoked
satellite released a file 10 s later.

**Cause.** The certificate was checked only on its arrival, and a revocation ended only the sessions that already existed.

**Fix.** `LinkConnector` authorizes the peer again when the handshake yields its keys. Key offers and open-loop sessions have no such gap:
the check and the start of the session are one step, and each new key repeats the check.

**Cost.** One lookup for each handshake.

**Test.** `LinkSessionTest.RevocationAtAnyStepOfTheHandshakeLeavesNoSession`. `KeyOfferTest.RevocationAppliesToAnOfferInFlightAndToTheNextKey`
passed before the fix too.
