# Bug 1686: a common congestion made a station avoid a healthy backhaul for five minutes

**Found.** By the fourth tester of the mesh's fixes, a model, with real processes. One policer of 1 Mbit/s covered backhauls of 6 and 16 Mbit/s for 8 s.
From 15 to 75 s later, the faster one carried nothing, and the satellites got 0.6 of the rate without the policer. It is a regression of [bug 509](bug-509-estimates-and-slow-paths.md)'s fix.

**Cause.** Only the sending link found the policer, and the idle one kept its rate, so the sending one was judged slow. An avoided link gets no data that could correct its estimate.

**Fix.** The first retry follows after 10 s, and the delay grows fourfold, up to five minutes, while the verdict recurs. The 3 s before a verdict start with the path's first queued data,
so that a stale estimate can rise. Both backhauls carried data in three runs of the case, and in one with four congestions. On a busy machine, the goodput was 6.8 to 7.3 Mbit/s, against 4.3 before and 6.6 without the policer.

**Failed attempt.** Ending the avoidance when the fastest path's rate halves too. That failed the case, because the congestion ended before the other link had found the policer.

**Still open.** The verdict itself is still wrong, so a congestion that lasts or recurs for minutes leads to the longer delays.
While the other link is idle, the station sees the same as behind a policer on one path ([bug 1683](bug-1683-policer-among-backhauls-that-send-in-turns.md)).

**Cost.** A path that stays slow is tried three more times in the first four minutes, and its incomplete segments are sent again each time. From 25 to 85 s beside a lasting policer,
three sets of file IDs got 6.9 instead of 6.9 to 7.4 Mbit/s. With over 40 runnable processes on 8 cores, they got 5.0 to 6.1 instead of 6.3 to 6.4.

**Test.** `SlowPathDetectorTest`. `CommonPolicerBelowTheSmallestWindowSeparatesNoBackhauls` is expected to fail.
