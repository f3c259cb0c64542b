# Bug 506: an open-loop downlink accepted twice its rate

**Found.** By the tester of the network, a model. The link queued 12.7 MB in a minute, and 4 of 9 files were skipped in the next pass.

**Cause.** A full queue was ready again at the next packet, and then took a whole batch.

**Fix.** The ready time includes the link time of the symbols above the limit.

**Cost.** None.

**Test.** `TenantRateTest.OpenLoopDownlinkAcceptsOnlyItsRate`.
