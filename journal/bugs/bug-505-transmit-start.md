# Bug 505: a satellite took capacity before its `transmit_start`

**Found.** By the tester of the network, a model. The only tenant that could send got 0.73 of 2 Mbit/s.

**Cause.** The satellite reported its demand, and earned credit for the grants that it did not use.

**Fix.** It reports its flows only from two grant delays before the start, which is about a second.

**Cost.** That second of grants is unused.

**Test.** `TenantRateTest.SatelliteBeforeItsTransmitStartTakesNoCapacity`.
