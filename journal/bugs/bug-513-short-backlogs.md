# Bug 513: short backlogs miss their share

**Found.** Recorded in this journal, and traced on the random fleets 70552 and 70002.

**Cause.** There are two. A new file waits for a round, which no account can repay if the share ends after a second (70002, 50028). And a
tenant that started with an express burst repaid it at a third of its share, in a window that excluded the burst (70552).

**Fix.** While an express burst is repaid, the target stays at 0.85 of the share. Fleet 70552 rose from 0.47 to 0.78 over ten seeds. Of 494
fleets, 22 violated promise 4 instead of 26, which is within the noise.

**Failed.** The same floor for every debt:

| Floor | 30 failing fleets | 50028 | `grid_duty30` |
| --- | --- | --- | --- |
| 0.7 | +0.015 | 0.54 to 0.69 | 0.812 to 0.790 |
| 0.8 | +0.02 | 0.60 to 0.76 | 0.812 to 0.771 |

It only moves the violation, because those debts repay other tenants' delays. [Sending before the grant](../immediate-start.md) had failed for the same reason.

**Open.** The first cause. It is no physical limit: the ideal protocol reaches 0.93 on these fleets.

**Cost.** The other tenants are repaid an express burst more slowly: at 15% of the debtor's share, instead of up to two thirds.

**Test.** `ATenantKeepsFourFifthsOfItsShareWhileItRepaysAnExpressBurst`. `ShareThatLastsOneSecondIsMet` is expected to fail.
