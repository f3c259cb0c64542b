# Bug 1682: a key offer that one port ignored was refused as repeated

**Found.** By the last tester of the third pass, a model, who read the fix of [bug 1416](bug-1416-open-loop-packets-beside-a-narrow-uplink.md). A unit test confirmed it.

**Cause.** A port with a live session verified an offer, which also recorded it as accepted for all ports, and only then found that it could not use it.
The port for which the offer was meant then lost that second of the pass.

**Fix.** The port's condition is tested before the offer is recorded. No offer is accepted twice, as before.

**Cost.** None.

**Test.** `OfferThatOnePortIgnoresIsAcceptedOnceByAnother`.
