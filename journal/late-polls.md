# Late polls on real machines

## Problem

`full_size`, seed 52817, ran twice on 128 virtual machines. Their hypervisors took 15% of the CPU time on average, and up to 52%.

| | Simulator | Polls of 5 ms | Polls of 1 ms |
| --- | --- | --- | --- |
| Efficiency | .949 | .908 | .846 |
| Worst share | .892 | .690 | .766 |
| Downlinks busy, seconds 3 to 100 | .998 (whole run) | .959 | .896 |
| On hosts that lost under 3%; 15 to 25%; 25 to 35% | | .989; .946; .915 | .950; .907; .792 |
| Packets that the real network lost | | 1.6% | 0.8% |

## Where the efficiency went

Idle downlinks explain all of it: .949 x .959 is .910, and .949 x .896 is .850.

- **They had data.** In the 5 s samples below 85% busy, the satellite's relay buffer held a median of 23 to 41 MB, where rounds plan about 12.
- **The rounds and the ground were not the cause.** The planned rate of the downlinks was within 0.4% of their estimate, which was .951 and .944 of the link, where headers alone leave .957.
  Members applied 597 and 780 rounds, of which 2.7% and 1.5% were late or missed. Sources resent 0.15% and 0.05% of their symbols.
- **The terminal's queue was too short.** A sender kept 3.5 poll intervals in it, which is 17.5 or 3.5 ms. On hosts that lost 25 to 35%, 18% of the timers were over 1 ms late, 6% over 5 ms, and a node's worst about 100 ms.

I expected late rounds on slow coordinators, and expected shorter polls to help. They hurt, because the queue's length was tied to the interval.

`experiments/host-stalls.patch` stalls simulated hosts for the measured fractions of their time, with a log-normal duration whose median is 2 ms. Without any tuning it gave .850 and .915 for 1 and 5 ms on a smaller fleet.
It does not reproduce the worst share of .690, because it slows no intake and loses no packets.

## Decision

The queue's target follows the lateness of the link's own polls. It grows by the time for which the link would have been idle, and shrinks by 0.5% of the elapsed time, which bounds the loss at that 0.5%.
It ends at 40 ms, below a terminal's limit, and at 4 MiB, so that a link of 10 Gbit/s behaves as before. A punctual host keeps its short queue. Backhauls are unchanged.

| Efficiency / worst share under simulated stalls | Seed 71 | 72 | 73 | 74 |
| --- | --- | --- | --- | --- |
| 1 ms, no stalls | .949 / .919 | .954 / .937 | .954 / .922 | .950 / .927 |
| 1 ms, before | .850 / .823 | .866 / .846 | .853 / .831 | .838 / .789 |
| 1 ms, adaptive on downlinks only | .931 / .880 | .932 / .916 | .936 / .892 | .914 / .877 |
| **1 ms, adaptive on all laser links** | **.939 / .897** | **.941 / .926** | **.942 / .902** | **.938 / .901** |
| 5 ms, before | .915 / .877 | .927 / .905 | .922 / .886 | .911 / .867 |
| 5 ms, adaptive | .939 / .891 | .940 / .916 | .941 / .896 | .931 / .887 |

These are single runs of 70 s at scale 0.05: 120 satellites with the links of `full_size`, 16 stations, 8 tenants, 500 files on board and 4.3 Gbit/s of arrivals. Only seed 71 was used to choose the rule.
Without stalls, its scores are the same before and after. With them, the small files' median rises by 25 to 40 ms.

`full_size` itself, with seed 71, scale 0.01 and the stalls, went from .872 / .823 to **.934 / .907** with 1 ms polls. It had .920 / .881 with 5 ms before.

A first version refilled the queue after a fifth of the present target, and gave .943 on seed 71. That seed's third and last rows are from this version. That sends bursts of 8 ms in steady state,
and the real network lost more with the longer bursts of 5 ms polls. So the refill stays at a fifth of the minimum.

Real processes agree. Two emulated satellites in front of a 150 Mbit/s downlink were stopped by signals for about 30% of the time, on a shared machine. Two runs each gave .744 and .762 before, and .935 and .934 after.

A fixed queue of 40 ms would delay every round and small file at each loaded hop of a healthy fleet.

**The poll interval.** An unscaled `emulate`, and so `full_size`, now uses a real node's 1 ms. With the adaptive queue it is no worse than 5 ms in the simulator. On the real machines it lost half as many packets,
gave 780 rounds for 597, and took 36% more CPU time on hosts that were over half idle.

## Where the shares went

With 1 ms polls every tenant was low together: the two with the deepest backlogs had .92, and the ten below .85 were at .77 to .84. That is mostly the efficiency.
With 5 ms, five tenants were below .85, and the deepest backlog took what they left, 1.16 of its share. All five had their data on one to three satellites in the seconds that they lost.

| Tenant | Worst window | Cause |
| --- | --- | --- |
| 13 | .690 | **The machine.** Its host lost 50% of its CPU time, and took 8.1 s to accept a file of 460 MB. In those seconds the share was 1,126 MB, because a file is demand from its submission. The ground decoded 440 MB. Without them the window has .841 |
| 15 | .792 | **The same host.** Three links of the satellite were estimated at 88 to 293 of 450 Mbit/s. Hosts that slow lost 3.8% of their packets on the real network. Without those 12 s, the tenant had about .98 |
| 6, 3, 2 | .792, .818, .843 | Shares of 150 to 450 MB/s, in files of 1 to 4 GB. A satellite's four links carry 200 MB/s, and those that held these files sent 100 to 210, including relayed data |

An account cannot repay the last three, since their shares already fill their links. The scorer assumes links at their full rate, and on hosts that lost over 25% the loaded crosslinks sent 12 to 20% less than on quiet ones.
The adaptive queue on crosslinks addresses that part. No rule of the rounds can deliver bytes that a satellite has not yet received, so a source on a very slow host can still cost a run its worst share.

## What remains

1. Repeat the real runs. The gain above is simulated, and the model has no loss between hosts.
2. Stalls beyond 40 ms still idle a link, and rounds still plan its whole capacity, so its queue grows. A link could report its capacity net of that time.
3. The congestion window's pacer tolerates only 1.5 poll intervals. It governs backhauls and every link with overflow, which then send less than their window on a stalling host. Its cost was not measured.
4. A few links into slow hosts kept low estimates. One stayed at 2 Mbit/s for 45 s while it carried no data. The likely cause, not confirmed, is `PolicerLimit`:
   it grows only to twice the delivered rate, and rounds avoid a link with a low estimate.
5. Make the stalls a scenario key, so that random fleets draw them.
6. The summary should name a window in which a file's intake was slower than its tenant's share.
