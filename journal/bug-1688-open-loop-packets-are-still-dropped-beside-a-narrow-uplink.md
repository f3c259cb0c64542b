# Bug 1688: a station still drops open-loop packets beside a narrow uplink

**Found.** By the fixer of the mesh, a model, who ran the simulator's tests with six other seeds. The test of [bug 1416](bug-1416-open-loop-packets-beside-a-narrow-uplink.md) failed with four of them.
The worst of 20 consecutive seeds accepts 0.55 of the packets in 40 s, while the test requires 0.8.

**Cause.** Not traced.

**Still open.** No fix was built beyond that of bug 1416.

**Cost.** None.

**Test.** `StationAcceptsOpenLoopPacketsInEveryRun` is expected to fail.
