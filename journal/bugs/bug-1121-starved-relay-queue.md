# Bug 1121: a satellite's own grants starved its relayed data

**Found.** By tracing the random fleet 70785, in which a tenant got 0.57. Its data waited for 7 s in a queue of 0.5 s.

**Cause.** A grant that was about to expire, or was for a small file, overtook the relay queue without a limit. Rounds kept that queue at its target, so they
saw nothing wrong, and it drained only as fast as new relayed data arrived.

**Fix.** Relayed data that has waited for four rounds takes turns with the grants, byte for byte. The fleet gets 0.88.

**A regression.** At first that data preceded every grant. The second tester of these fixes, a model, found that express data can keep the queue that old, and a
tenant's grants then expired: 0.68 with real processes.

**Cost.** Such a grant can expire, and is then repaid.

**Test.** `ForwarderTest.GrantsThatFillTheLinkDoNotStarveRelayedData` and `ALongRelayQueueDoesNotStarveTheGrants`.
