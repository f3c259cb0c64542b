# Early release of a handoff

## Problem

A sender kept all symbols of a handoff until the peer had its full rank. At 5% loss, 96% of the handoffs of 64 symbols lose a packet, so nearly all data stayed for
two rounds, and each repair read all 64 symbols again to replace three. A link whose buffer lasted less than two rounds sent proactive mixtures instead: 1.11 packets for each symbol,
where 1.05 suffice. The ground then solved each mixture over 64 inputs.

## Options

A design study measured a lean prototype relay on one core of a Xeon guest, in CPU s/GB. Differences below 10% were noise.

| Option | Study | Verdict |
| --- | --- | --- |
| Keep the whole handoff | 0.73 | The state before |
| Mix while the symbols are cached; keep only those mixtures | 0.66; 0.69 | No gain when paired. The second left 0.25% of the generations incomplete |
| Resend instead of recoding | 0.65 | Loses proactive repair, and the requirements ask for recoding |
| Cauchy coefficients: any d mixtures replace any d losses, so a deficit becomes a new handoff | 0.60, and half the buffers | Not built. See below |
| **The peer names the missing rows once. The sender frees the others, and mixes only those** | | Chosen |

Cauchy mixtures need a new basis, which every later relay and the ground must recognize. A relay of 0.3.0 preserves no field that could mark it, and cannot convert a mixture. The study therefore
needed a fleet-wide switch, and streams that avoid a node after its rollback. A mixture of a subset of rows needs none of that: its row mask already describes it, so any later node
takes it for an ordinary mixture. Only the two ends of one link need feature 4. It also reads d symbols where the Cauchy design reads 64.

- A mask costs about 4 bytes, and is sent once after each change. If that feedback is lost, the sender has only the rank, and mixes all rows as before.
- A direction that is over 500 times slower than its data sends no such masks, so thin uplinks are unchanged.
- A single missing row is sent as it is, because a mixture of one row is that row. That needs no feature.
- A handoff of mixtures has at most eight symbols, and stays whole.
- A mask that contradicts a later rank ends the session, as other divergences do. No round could complete that handoff.
- The decoder now omits the inputs that no solution uses.

## Results

`relay_rate`, three alternating runs on an idle 32-core EPYC guest, 61c784b against ca93b7a. The second also counts bits with `popcnt`, and stops scanning
its handoffs at the first one that is still in flight. Those two gained 0 to 5% when paired on a shared machine, which is within the noise.

| Figure | Before | After |
| --- | --- | --- |
| Packets for each symbol | 1.11, 1.11, 1.11 | 1.05, 1.06, 1.04 |
| CPU s/GB on one core | 1.36, 1.36, 1.38 | 1.30, 1.22, 1.34 |
| CPU s/GB on up to four | 1.82, 1.84, 1.74 | 1.59, 1.64, 1.56 |

`EarlyReleaseTest` shows that a busy link holds under 60% of the symbols that it held before. The credit pool still budgets the old hold times, so that is headroom and not yet a smaller buffer.

`compare_builds.py` with seeds 1 to 3, as the mean difference and twice its standard error. The second build also had some unrelated changes of that day.

| Scenario | Efficiency | Worst share ratio | Small file p99, s |
| --- | --- | --- | --- |
| `quarter_saturated` | +0.000 ± 0.001 | -0.004 ± 0.008 | -0.01 ± 0.20 |
| `quarter_narrow_mesh` | +0.001 ± 0.000 | +0.008 ± 0.006 | +1.15 ± 2.06 |
| `quarter_long_fades` | +0.003 ± 0.003 | +0.003 ± 0.011 | -0.07 ± 0.35 |
| `quarter_degraded` | +0.001 ± 0.000 | +0.000 ± 0.022 | -0.02 ± 0.04 |

**My guess of a large CPU gain was wrong.** Paired on one core of a shared machine, early release alone changed the cost by -6 to +3%. The old relay mixed proactively, while the symbols were in the cache,
and the new one repairs later, from memory and in more rounds. The gain is 5% of the packets of a link with a short buffer, and the memory.

## Review

A review compared a simulated link with and without the feature in 288 settings: three MTUs, return directions up to 3,000 times slower, 2 to 25% loss with and without fades,
and windows of 0.7 to 20 rounds. That found two losses of rate, which now have tests in `EarlyReleaseTest`.

| Setting, at 25% loss | Efficiency without the feature | With it | Cause |
| --- | --- | --- | --- |
| MTU 1500, a window of 0.7 rounds | 0.77 | 0.69 | The proactive margin was dropped altogether, but lost symbols still occupy the window for a second round |
| MTU 576, a return direction 450 times slower, a window of 2 rounds | 0.94 | 0.70 | The same, and the limit of 500 for masks assumed symbols of 1,408 bytes |

The margin now weighs a second round by the loss, and the limit falls with the size of a symbol. Both settings are then within 0.03 of the link without the feature.

- With that margin, `relay_rate 1` sent 1.09 packets for each symbol in one run, so a busy processor ignores it. Three alternating runs on a shared machine then gave 1.05 to 1.06, and 1.05 before.
- A limit that also rose with the symbol's size cost 0.05 at MTU 9000 and a ratio of 3,000, so 500 remains the maximum.
- On another seed, one setting without fades still loses 0.03: MTU 1500, a ratio of 450, 25% loss and a window of 1.3 rounds. With fades at 25% loss, eight settings lose more than that, at an efficiency below 0.3
  with or without the feature. Others gain as much, and I did not repeat them on enough seeds to separate that from noise.

No wrong symbol was found. 400 random links with late, duplicated and corrupt packets delivered each row once, in one session. So did the files of 57 chains of five real nodes, behind proxies with 8% loss, 2% corruption,
3% duplicates and 3% reordering. Those had all 32 combinations with a541ae8, MTUs of 576 and 9000, each `coding`, a receive-only station, and rollbacks under load.
Idle for 60 s, a chain of four nodes took 100, 104 and 102 ms of CPU time, and with a541ae8 103, 104 and 101. Each process has about 4 MB more resident memory, which I did not trace.

`-mpopcnt` applied to only some targets, so Clang rejected the shared precompiled header, and the fuzzer did not build. It now applies to all.

## Behavior in detail

These rules hold in 0.4.0. The manual has only their summary.

**Naming the missing rows.** Unless the return direction is over 500 times
slower, or less with small symbols, it also names the missing rows once. The sender then frees the others, and mixes only those.

- A *handoff* moves some symbols of one generation to a neighbor. The sender sends them unchanged, and then replaces the lost
  ones with mixtures. Any mixture replaces any lost symbol, so feedback needs only a rank. If the return direction is fast enough, it also names the missing rows, and the sender frees the others. A link with spare capacity also sends
  mixtures before any feedback, which saves a round trip. A busy link or processor does that only for express data, and a backhaul never does.

## What remains

- The low rate at 25% loss in fades is [a transient of congestion control](packet-lanes.md#the-link-that-carried-26-of-69-mbits).
- `get_hold_time()` in `link_session.cpp` can fall to one round plus the loss on such links. Change the send and the receive time together, because the credit pool divides by their ratio, and test with small buffers.
- The relay's other costs are in [Ciphertext packets](ciphertext-packets.md).
