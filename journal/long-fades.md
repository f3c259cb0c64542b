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
