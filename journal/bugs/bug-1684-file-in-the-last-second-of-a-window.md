# Bug 1684: `degraded` seed 57 gets 0.788

**Found.** By the fixer of the mesh, a model, on 600 satellites. 4cfaa13 gets 0.847 on that seed, so it looked like a regression.

**Cause.** The tenant's backlog ends at 54 s, and 8.3 MB arrive before second 83, the window's last. They are owed in that second, but wait for an activation delay of 0.44 s and a queue of 0.3 s.
Only 1.6 MB are decoded in it, against 4.5 MB on 4cfaa13. Without that second the window has 0.836. For most of seconds 35 to 51, the tenant also repays a debt at its floor of 0.86.

**It is no measurable regression.** The same workload ran with other seeds for the packet losses, and with three of the changes since 4cfaa13 switched off: the laser links' queue rule (A), the return of own data (B) and the wait for withdrawn credit (C).

| Code | Runs | Mean | Range |
| --- | --- | --- | --- |
| 4cfaa13 | 4 | 0.842 | 0.824 to 0.854 |
| With all three changes | 13 | 0.824 | 0.788 to 0.856 |
| Without A | 9 | 0.835 | 0.802 to 0.872 |
| Without B and C | 9 | 0.836 | 0.796 to 0.869 |

One run varies by 0.02. The first seven runs of the second row suggested a fall, so six new ones were made of each of the last three rows. Their means are 0.836, 0.833 and 0.835.
A fall of 0.01 or 0.02 is not excluded.

**Still open.** The wait for a grant is the first cause of [bug 513](bug-513-short-backlogs.md), which has the failed attempts. A lower limit on debts failed too ([bug 1389](bug-1389-remaining-share-violations.md)).

**Cost.** None.

**Test.** `FileThatArrivesBeforeTheLastSecondOfAWindowCostsNoShare` gets 0.49, and is expected to fail.
