# Dividing the relay buffer

## Problem

1 Gbit/s with 250 ms of delay and 5% loss scored 0.58 with the default 128 MiB. One round trip is 62 MB. Almost every handoff
loses a packet and so stays for two, and the station gave half of its buffer to a backhaul that needs 6 MB.

## Options

| Option | Assessment |
| --- | --- |
| A larger default | A flight computer has 256 MiB in all |
| Divide the buffer by rate times hold time, not by rate | Built. It leaves the long link about 1.8 round trips, where 2.2 are needed |
| Spend link time to save memory: add the mixtures that make enough handoffs complete in one round | Built. The margin follows from the window, so it is zero where memory suffices |

| `simulate --no-payload`, default settings, 5% loss | Efficiency | Fullest buffer |
| --- | --- | --- |
| 1 Gbit/s, 250 ms, 62 s | 0.931; 0.941 in the steady state, of a possible 0.956 | 85 MiB |
| Three hops of 10 Gbit/s (10, 10 and 5 ms), 40 Gbit/s of backhaul, 10 s | 0.927 | 87 MiB |

The two changes were measured only together. The first scenario read 0.914 to 0.919 for a while. That was an artifact: without
payload, stream headers travelled in queries, so the last second's bytes had no file yet. Sending message fragments twice
was written for it, and removed unmeasured when the simulator stopped sending headers that way.
