# Bug 1383: a receive-only station that was down took the data of a working one

**Found.** By the tester of the pages, a model, with real processes. None of 21 files was acknowledged after 30 s, instead of all after 4 s.

**Cause.** Since the fix of bug 507, a contact without feedback was sent open loop even beside an uplink. The dead link counted at its planned rate, and took nine tenths of each repair.

**Fix.** Beside an uplink, a satellite sends open loop only while the station's tunnel has delivered something within 10 s. An uplink of 4 kbit/s still does.
The tester's scenario had a share ratio of 0.44 and released 5 of 50 files. It now keeps every promise.

**Cost.** While an uplink is reachable, a pass whose return path delivers nothing at all stays unused, as in 0.2.0. The satellite cannot tell it from a dead station.
A station that dies during a pass takes data for another 10 s, and one that only stops hearing the satellite for 30 s.

**Test.** `TenantRateTest.ReceiveOnlyStationThatIsDownTakesNoDataFromAWorkingOne`.
