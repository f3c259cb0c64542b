# A ground node never hears of a satellite although another could relay

**Found by** the third tester of the history, a model. One station had the first two of three ground nodes, and another the last two. The third never listed the first station's satellite.

**Cause.** Only the station's ground node with the lowest ID relayed ([bug 320](bug-320-wrong-satellite-visibility.md)), and it had no other station.

**Fix.** The choice is made for each further station: of the receivers that it serves, the lowest relays through it. Two receivers that share no further station can both reach
one ground node, so a second copy of a report no longer counts as an interval, which would have made a slow reporter stale.

**Cost.** One more copy of each message in that case, within the same 0.1% of the link.

**Test.** `OneGroundNodeRelaysEachMessage` and `SecondCopyOfAReportDoesNotShortenItsInterval`.
