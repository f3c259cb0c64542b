# Thin uplinks

## Problem

Over an uplink of 8 kbit/s or less nothing was delivered. The initiator repeated its flight every 100 ms, the responder
answered each copy with 660 bytes, and the queue grew faster than the 2 s attempt timeout. Over 64 kbit/s, receipts
collapsed at about 40 files a second: each had its own signature, and each repeated query queued one more copy.

## Link layer

Three limits were fixed sizes or times that assumed a fast link: the handshake timers, a floor of 8 kbit/s on the rate
estimate, and 64 KiB of message queue, which is over two minutes at 4 kbit/s. All are now in link time. Feedback about
100 Mbit/s at 5% loss needs an estimated 186 bytes a second, more than 35% of 4 kbit/s, so its fraction may grow to 60%.

| `simulate --no-payload`, 70 s | Before | After |
| --- | --- | --- |
| 10 Mbit/s over 8 kbit/s | 0 | 0.953 |
| 100 Mbit/s over 4 kbit/s at 0, 2 and 5% loss | 0 | 0.950, 0.950, 0.949 |
| The same at 2% behind a relay, whose handoffs are small | not run | 0.949 |

These changes were made together, and their separate gains were not measured.

## Replies

| Option | Assessment |
| --- | --- |
| Shorter digests in a receipt | Not built. It weakens the one statement that lets a file be deleted |
| Digest prefixes, with a signature over the full digests | Not built. One entry that the source no longer knows invalidates a batch |
| One reply in flight for each source, acknowledged | Not built. It delays receipts on fast links, and many sources still overflow one uplink |
| The station states a rate in each request, and the ground node paces and merges | Chosen. An idle uplink adds no delay, and the queue is where duplicates can be recognized |

| Files of 2 kB over 64 kbit/s, 2% loss | Acknowledged | Median and longest time from release |
| --- | --- | --- |
| 150 a second | All | 0.32 s, 1.0 s |
| 500 a second | 185 a second | Grows with the backlog |

A restart with 5,000 files of 100 kB over 32 kbit/s still scored only 0.60. Each file needed two paced round trips, one for
the store and one for the ranks, within a window of 256 files. The file report now says whether the node holds any part
of the file, which removes the second one for a file of one segment: 0.94.
