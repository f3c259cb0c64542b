# Bug 516: key offers were refused after both clocks stepped back

**Found.** By the tester of the leads, a model. A unit test without libfaketime shows it too.

**Cause.** A station forgot an offer after 5 s, and then refused every offer with an earlier date.

**Fix.** It remembers 65,536 offers, which are 18 hours of passes.

**Cost.** Up to 4 MB on a receive-only station.

**Test.** `KeyOfferTest.OnlyFreshOffersAreAcceptedAfterBothClocksStepBack`.
