# Bug 1121: a satellite's own grants starved its relayed data

**Found.** By tracing the random fleet 70785, in which a tenant got 0.57. Its data waited for 7 s in a queue of 0.5 s.

**Cause.** A grant that was about to expire, or was for a small file, overtook the relay queue without a limit. Rounds kept that queue at its target, so they
saw nothing wrong, and it drained only as fast as new relayed data arrived.

**Fix.** Relayed data that has waited for four rounds precedes every later grant. The fleet gets 0.88.

**Cost.** Such a grant can expire, and is then repaid.

**Test.** `ForwarderTest.GrantsThatFillTheLinkDoNotStarveRelayedData`.
