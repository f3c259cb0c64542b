# Long fades and MTU black holes

## Problem

The two directions of a link fade independently. A sender stopped whenever feedback did, so at 20% loss it lost a fifth of
the time in which its own direction was clear. After 1.8 s the session ended, and delivered symbols were sent again.

A sender cannot tell a fade of the feedback from a dead link, except by the link's history. A longer timeout for every link
would slow the failover of all steady ones, so the allowance is learned from outages that ended, and needs two of them.

| 20% loss, `simulate --no-payload` | Before | Every link sends through fades | Only downlinks do (chosen) |
| --- | --- | --- | --- |
| One downlink, 0.5 s fades | 0.850 | 0.971 | The same code path |
| One downlink, 2 s fades | 0.743 | 0.932 | The same code path |
| 3 x 3 torus with two downlinks, 2 s fades on all links, 200 s | 0.756 | 0.757 | 0.858 |

The first guess was to treat crosslinks alike. It removed the duplicates (4.0% to 0.3% of packets) and gained nothing,
presumably because routes stayed on links that carried nothing. The runs with 2 s fades fail promise 4, before and after.
Its share uses the mean loss, while the loss of one 60 s window varies widely.

## Sessions and stranded data

A session that lasts 30 s of silence must not hold data that long. Abandoning single handoffs would need agreement on each
one's credit. A handoff epoch instead replaces both state machines, as a new session did, and keeps everything else.

Two terminals that are paired anew may now both have a stale session, so neither would send discovery packets. A packet
that fails authentication during an outage therefore causes one.

## MTU black holes

Liveness counted any delivered packet, so short probes kept a link usable that dropped all data. A trial is now a round trip
with a packet of full size, and 12 failures in a row are the verdict. Counting packets instead would mistake a fade for it.

The first version scheduled its recovery probe on the keepalive grid, where each keepalive postponed it. The test in virtual
time passed, and only the test with a kernel shaper showed that an idle link never recovered.

## The fading torus under direct allocation

`fading_torus` has two downlinks, and 10% loss in fades of 2 s on every link. Its first seed failed promise 4 with 0.54 under
prices, and with 0.78 under direct allocation. One seed says little, because a minute has only about six downlink fades.

The roofline comes from 1,000 samples of the downlinks' Markov chains. A protocol that loses only the framing has an efficiency of 0.957
and a mean worst window of 0.88, and is below 0.80 on 7.7% of the seeds. One downlink with 20% loss in fades of 0.5 s, over
2,000 s, has an ideal worst window of 0.79, and the product gets 0.798 at an efficiency of 0.96 on one seed.

Two things were lost. A downlink idled through the first two fades of its feedback, and through any that was three times longer
than the last. It also kept taking data during a fade of its own direction, so the tenant whose route ended there got nothing for
seconds while its account showed no shortfall. Feedback that arrives and reports nothing new tells the two fades apart.

| Variant | Seeds | Mean efficiency | Mean share ratio | Below 0.80 |
| --- | --- | --- | --- | --- |
| Before: three times the longest fade, after two within a minute | 12 | 0.930 | 0.825 | 3 |
| Never send through a fade | 12 | 0.846 | 0.733 | 10 |
| Stop during a fade of the own direction | 12 | 0.927 | 0.834 | 3 |
| The same, and return the link's data after 1.5 s | 12 | 0.922 | 0.826 | 4 |
| Stop so, but crosslinks also send through fades of the feedback | 12 | 0.913 | 0.807 | 5 or 6 |
| Before | 24 | 0.934 | 0.830 | 5 |
| Eight times the longest fade, after two within five minutes | 24 | 0.938 | 0.835 | 4 |
| The same after one fade | 24 | 0.944 | 0.841 | 4 |
| That, and stop during a fade of the own direction (chosen) | 24 | 0.943 | 0.849 | 2 |

These are the seeds that the choice was made on. A limit of 16 s instead of 8 s passed 12 of 12, but a station that dies after a fade would then
take a quarter of a window from the tenants behind it. The price of the chosen rule is of that kind too: for five minutes after one outage, including
a pause of the peer, a dead link holds its data for up to 8 s longer.

On 24 other seeds, 101 to 124, the result is worse: a mean efficiency of 0.928, and 7 below 0.80, with 0.718 the lowest. The two lowest have a
single downlink fade of 13 s and of 17 s. I did not compute the ideal for those very fades, so some of the seven may be avoidable.
Promise 4 does not hold on this fleet.

## A satellite's only link

The 0.798 on one downlink was first blamed on the fades, because the ideal averages 0.79. That was wrong for this seed: a sender
that never stops reached 0.831 in the same window, and the product had used 79% of the link's time. Stopping serves to move data
to another path, and a satellite with one session has none. Such a downlink now sends through any fade of up to 8 s. The run has an
efficiency of 0.972, up from 0.960, and a worst window of 0.832. The torus has crosslinks, so this does not help it.

## Behavior in detail

These rules hold in 0.4.0. The manual has only their summary.

**A black hole on an uplink.** An uplink raises the fault once a message fragment has been lost 32 times in a row,
and then repeats it twice a second.
