# Bug 1652: `cut_off_region` seed 73 gets 0.678 (open)

**Found.** By a model, in the benchmark of 600 satellites.

**How it shows.** The region is cut off at second 40. The tenant's reachable backlog ends two seconds later, and it has one in only 11 seconds of that window.
In seconds 40 and 41 it gets 2.7 of 7.2 MB, which decides the ratio. The cause of that dip is not traced; the kind is that of [bug 513](bug-513-short-backlogs.md), which has the failed attempts.

**No measurable regression.** The workload ran with several seeds for the packet losses. 44fd8c7 misses promise 4 in 2 of 11 runs (mean 0.827, worst 0.691),
and 7c8157c in 4 of 9 (mean 0.813, worst 0.716). The longer election timeout of [bug 1384](bug-1384-elections-on-a-lossy-chain.md) changed no ratio in six runs.

**Cost.** None.

**Test.** None of its own. `ShareThatLastsOneSecondIsMet` shows the kind, and is expected to fail.
