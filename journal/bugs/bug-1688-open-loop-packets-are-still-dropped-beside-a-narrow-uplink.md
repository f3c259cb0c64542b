# Bug 1688: a station still drops open-loop packets beside a narrow uplink

**Found.** By the fixer of the mesh, a model, who ran the simulator's tests with six other seeds. The test of [bug 1416](bug-1416-open-loop-packets-beside-a-narrow-uplink.md) failed with four of them.
The worst of 20 consecutive seeds accepts 0.55 of the packets in 40 s, while the test requires 0.8.

**Cause.** The link alternates between a tunnelled session and open loop. In the four traced runs, the satellite abandoned each new session after 1.2 to 1.4 s, although the return path worked.
Handshakes continue during open loop, and the next one replaces the station's receiver within about 4 s. The station discards open-loop packets until it has changed back, which takes up to about 2 s
from each abandonment. The fix of bug 1416 bounds each such gap, but not their number.

**Prototypes,** on the test's 20 seeds:

| Change | Lowest accepted fraction | Runs under 0.8 | Mean accepted packets |
| --- | --- | --- | --- |
| None | 0.55 | 6 | 4,440 |
| The satellite ignores handshakes for 10 s after it abandons a session | 0.90 | 0 | 5,242 |
| The same for 30 s | 0.89 | 0 | 5,425 |
| The satellite starts no open loop in a tunnelled session's first 4 s | 0.998 | 0 | 5,749 |

The last one sets `key_retry_time` in `Link::State::start_session`. In its traced run, the first session then lasts, and no open loop is needed. So the test of bug 1416 would need another scenario to
reach the takeover. If a return path fails just after a handshake, open loop would start up to 4 s later. With it and the change of [bug 1687](bug-1687-small-share-beside-a-large-minimum-rate.md), no passing test of
the link, the controller, the simulator or the fleet trials failed. It was not run with real processes.

**Still open.** The last prototype is not merged, for two reasons. It delays open loop by up to 4 s after each handshake, which a pass whose return path fails then loses.
And the test of bug 1416 would then cover nothing, because it no longer reaches the takeover. The two other prototypes still lose a tenth of the packets, and ran only on these 20 seeds.

**Cost.** None.

**Test.** `StationAcceptsOpenLoopPacketsInEveryRun` is expected to fail.
