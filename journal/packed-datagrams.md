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

Packing is off by default, because a datagram above the path's MTU is fragmented. It has been tested on loopback only, so its gain
between machines is not yet measured.
