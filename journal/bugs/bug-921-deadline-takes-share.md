# Bug 921: a deadline took the share of another satellite's file

**Found.** By the tester of the history, a model. A file of 3 MB waited for one of 100 MB that had a deadline.

**Cause.** A short file behind the long one won every grant, which the long one then used.

**Fix.** A demand class's rank is at least that of the class before it.

**Cost.** None.

**Test.** `ForwarderTest.AShortFileBehindALongOneHasTheRankOfTheLongOne`.
