# Bug 1384: needless elections on a lossy chain

**Found.** Recorded in [splits and merges](../splits-and-merges.md). The last of 16 satellites with 20% loss changes its coordinator 0 to 17 times in 40 s, over 200 seeds.
The fourth tester of the mesh's fixes, a model, measured more with real processes and jitter. On a chain of 7 satellites, with 20% loss and 15 ms plus 20 or 60 ms of jitter a hop, the last one
changes its coordinator 90 or 171 times a minute, and the coordinator's neighbor 8 or 20 times. With the failed attempt below, the most was 2 or 13.

**Cause.** The election timeout is two periods, and retransmissions delay some announcements by more than one.

**Failed attempt.** The timeout also covered eight mean deviations of the announcements' latency. That ended these elections, but a dead coordinator was then replaced
after up to four rounds, while two are promised. It is reverted ([bug 1681](bug-1681-coordinator-is-replaced-late.md)).

**Still open.** Two periods after an announcement, a member has received the same from a dead coordinator as from one whose next announcement is over a period late. It must
start an election in the first case, and so also does in the second. The late announcement ends it. The mean share ratio of 91 difficult fleets was 0.805 without the attempt and 0.810 with it.

**Cost.** None measured. On the real chain, both tenants' rates were within 2% of those with the attempt, and 18 of 18 files were right after pauses and kills.

**Test.** `RetransmissionsOnALossyChainCauseNoElection` is expected to fail. It has four seeds, because the first one alone has no election.
It also fails if they have over 52 changes in all; 50 sets of four seeds had 8 to 38.
