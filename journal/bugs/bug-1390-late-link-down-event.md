# Bug 1390: no `link_down` for 7 s after a station stopped

**Found.** By the second tester of the record, a model, who saw it once after a handshake.

**Cause.** It is no fault of the handshake. With real processes and a killed station, a satellite with two stations stopped using the link after 0.3 s, and one with
a single link after 8.5 s. Both logged `link_down` after 31 s, when the session ends. A satellite's only link sends through any fade of up to 8 s, because its data has no other path.

**Fix.** None in the code. The manual lacked both facts, and now has them.

**Cost.** None.

**Test.** None was added.
