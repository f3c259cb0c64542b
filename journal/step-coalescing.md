# Fewer wake-ups of a busy satellite

## Problem

In the full-size run, satellites spent 4.2 CPU s/GB for each hop with polls of 1 ms, and 3.0 with 5 ms. The target is 1.5. [Polls of 5 ms](late-polls.md) cost rounds and shares, and doubled the real network's loss.
In `hop_cost.py`, a wake-up had 17 symbols and took 82 us. About half of that does not depend on the symbols: sleeping and waking, three system calls, and cold caches in some 500 functions, of which none has 2.5%.

| Cause of a wake-up | Percent |
| --- | --- |
| Data arrived | 25 |
| Data, together with a timer or a control packet | 27 |
| Nothing was due: a datagram of the emulation arrived early, or a busy node looked for more | 20 |
| Only control packets arrived | 13 |
| A timer without data | 13 |

## Options

Steps of 120 simulated satellites in 7 s, with the full-size run's links at their real rate.

| Option | Steps, in thousands | Verdict |
| --- | --- | --- |
| Poll every millisecond | 394 | The state before |
| After a step with 8 datagrams, arrivals wait for 3 ms; for 5 ms | 324; 306 | Timers take their place: the pacer's and the feedback's |
| The same, and sent datagrams count too | 319 | |
| Timers wait too, for 2 ms; **3 ms**; 4 ms | 282; **234**; 212 | A terminal's queue of 3.5 ms outlasts 3 ms, so it need not grow, and control messages wait no longer in it |
| Wake at once only for messages | Not built | Needs a packet type for them, and a second socket to which the kernel steers it. Receive offload would still append such a packet to a batch of data |

I expected the arrivals of data to dominate, and that delaying them would suffice.

The interval shrinks so that a step has about 256 datagrams, so a fast relay is unchanged. So are stations, ground nodes, idle nodes, and satellites with a congestion window, whose pacer holds only 1.5 ms.
The daemon and the simulator share `StepCoalescer`.

## Results

70 s of the same fleet, with a backlog. The stalls are those of `experiments/host-stalls.patch`. Only the first 10 s of seed 71 were used to choose the rule.
These runs excluded a link with a congestion window only while it had queued packets.

| Efficiency / worst share | Seed 71 | 74 | 71, stalls | 72, stalls | 73, stalls |
| --- | --- | --- | --- | --- | --- |
| Before | .949 / .944 | .947 / .942 | .941 / .937 | .940 / .935 | .939 / .936 |
| After | .949 / .945 | .949 / .938 | .940 / .936 | .938 / .930 | .939 / .932 |

The worst share is 0.003 lower on average, and the small files' median is 10 ms higher. The simulator's own CPU time fell by 15 to 20%.

`hop_cost.py` on a heavily loaded machine gave 2.86 and 2.44 CPU s/GB, against 3.34 and 2.91 directly before each. On an idle Zen 3 guest it gave 3.41, 3.76 and 3.80, with 29 symbols for each wake-up, and with the sources' encryption.
a541ae8, which polls that fleet every 5 ms, gave 3.79, 3.93 and 4.00 there, with 52 symbols. **The target of 1.5 is missed by far.** No real full-size run had this change when I wrote this.

## What remains

1. Check the real network's loss and the shares in a full-size run, because bursts are up to three times as long. `kMaxInterval` of 1 ms undoes the change.
2. Of the remaining steps, 31% only receive a control packet, and 27% are a link's timer other than its pacer's. A message is acknowledged after 10 ms, which wakes both ends. A longer delay needs a feature bit, because the peer's timeout assumes it.
3. An idle node of the emulation still wakes twice for a datagram, and copies ciphertext twice more than a real one.
