# Bug 510: a slow policer was flooded, and a long poll interval idled links

**Found.** By the tester of the network, a model. A station sent 17 Mbit/s into a policer of 2. `poll_interval_ms = 100` gave 40% of each
link.

**Cause.** The congestion window has a floor of eight packets, at which any loss counts as the channel's. One poll queues at most 40 ms,
because a terminal holds 50.

**Fix.** `PolicerLimit` covers the rates below that floor, and leaves the window as it is. After a second with over 50% loss it limits the
link to 1.15 times its delivery, and withdraws if the delivery falls too. An interval above 20 ms acts as 20 ms; refusing it would have
stopped upgraded nodes.

**Cost.** Such a policer gets up to 1.5 times its rate on average. A slow channel with over 50% loss is slowed for
a second each minute.

**Test.** `SharedBottleneckTest.PolicerBelowTheSmallestWindowIsNotFlooded` and `test_longest_poll_interval_fills_a_link`.
`SlowChannelThatLosesMostPacketsKeepsItsRate` guards the withdrawal.

**The first fix caused a bug.** Its tester, a model, found that a burst of loss left a limit on a link with 10% loss, which then got half of
its rate for a minute. The limit now doubles from the third second after each reduction (`BurstOfLossLeavesNoLimitOnALossyLink`).
