# Packed datagrams between the hosts of an emulation

## Problem

A virtual network between machines costs far more for each packet than for each byte. At MTU 1500 a host sent a few hundred
Mbit/s, and with 59,000-byte datagrams about 3 Gbit/s. A run also could not say whether a loss or a delay was emulated or real.

## Options

| Option | Consequence |
| --- | --- |
| Raise the scenario's `mtu` | Changes the protocol under test, and stops at 9,216 bytes |
| Send a segmentation batch as one datagram, with the packet size in a header | Joins only packets of one size, so each control packet ends a datagram |
| **Put each packet's length into its prefix** | Any packets for one node share a datagram. The receiver walks the prefixes in the same way whether the kernel or the sender joined them |
| A relay process on each host that joins the packets of all its nodes | Larger datagrams on slow links, but a separate process doubles the cost of a hop ([event-loop.md](event-loop.md)) |

Only the third was built. A link fills a datagram in one 10 ms step from 47 Mbit/s.

The prefix grew from 16 to 32 bytes for a sequence number, a sender ID and the send time. A batch therefore holds 43 packets
instead of 44. Subtracting the fleet's received packets from its sent ones would have needed no prefix, but a killed node loses
its counters. Losses after a sender's last delivered packet are not seen.

Packing is off by default, because a datagram above the path's MTU is fragmented.

## The real queue

A packet's prefix stated its modelled arrival, so a node saw nothing of a real queue of 50 ms until it overflowed. `RealPath` put the real path in series
with the emulated link: a packet arrives no earlier than the link's delay after its share of the datagram has crossed. With three stations and files of 100-1,100 MB
on six machines, the real loss fell from 4.2% to 0.2% of all packets with a shared window, and from 7.6% to 0.7% with separate ones. Half of all packets stay on a machine.
Goodput did not rise: 1.63 against 1.41, and 1.75 against 1.74 Gbit/s, in single runs that vary by 0.2.

It was removed after ba2b2f2, because of [the run on 144 machines](many-machines.md#with-the-real-queues-visible).
