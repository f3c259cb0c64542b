# Bug 608: an accepted urgent file still blocked others

**Found.** By fault seeds 101544, 103394, 114209, 115112, 122642 and 127311, which the tester of the seeds, a model,
traced.

**Cause.** One of two requests for a file was refused and counted as waiting. Its retry was a repetition, which skips
the admission that ends the wait.

**Fix.** Every acceptance ends the wait of its file ID.

**Cost.** None.

**Test.** `IntakeTest.AcceptanceEndsTheWaitOfAConcurrentRequestForTheSameFile`.
