# Spreading policy, revocations and contact plans

## Problem

A policy change must reach 600 satellites within 5 s, over up to 25 crosslinks and uplinks of 0.25 Mbit/s. It must survive
restarts and reach nodes that were cut off. Ground nodes share no consensus, so two operators can publish at once. A week
of contacts is 2.1 million links, and a flight computer has 256 MiB.

## Policy

These options were compared by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| One versioned snapshot | Of two concurrent changes to different tenants, one is lost silently. Each change resends all tenants |
| A log of all changes | Loses nothing, but grows by 500 bytes a change without limit, and compaction needs agreement |
| Last writer wins, per field | Bounded, but cannot tell a replaced value from one that its successor never saw |
| A multi-value register per field (chosen) | |

A plain counter as version fails when a ground node loses its disk: its next change has version 1 and loses to every
older one. A plain timestamp fails when one publisher's clock is ahead. A version is therefore the maximum of both.

`benchmarks/fleet/measure_spread.py` ran 602 real processes: a 20 x 30 torus behind one 0.25 Mbit/s uplink, with 10 ms and
10% loss on each crosslink, on 8 cores shared with other jobs. Over ten changes, the last node had the change 0.54 to
1.44 s after the command started (median 0.62 s). The propagation delay alone is 0.28 s.

## Revocation

If operators could revoke one another, two opposing revocations would give different results in different orders, and one
stolen operator key could permanently exclude every satellite. A revocation is therefore signed by a certificate that the
CA issues in memory for that one command. The set of revocations then only grows.

A node with an empty disk refuses a revoked operator's old settings, while other nodes would keep them. To converge, every
node drops them, and the revoking command signs the current values again.

## Contact plans

| Option | Size for a week | Why not |
| --- | --- | --- |
| One document per node | About twice the size, because each link occurs twice | Nothing routes to a satellite, so each is flooded anyway |
| Push every chunk to every neighbor | 22.6 MB | Every uplink carries all of it: 12 minutes at 0.25 Mbit/s, which is longer than a pass |
| Pull missing chunks in random order (chosen) | 22.6 MB | |

`fleet_benchmarks` spreads one day (2.8 MB) to 600 satellites through 40 such uplinks, in virtual time and without loss.
One uplink would need 90 s, and a perfect split 2.3 s.

| Variant | Time |
| --- | --- |
| One outstanding request per neighbor | 11.2 s |
| Two (chosen) | 9.0 s |
| Two, preferring chunks that no other neighbor offers | 9.0 s, so it was removed |

The first version chose the next missing chunk after a random position. That favors chunks after long gaps, and eight
uplinks were then less than five times as fast as one. A uniform choice passes that test.

A wrong guess: four variants first measured 41 s, which looked like request timeouts. The cause was the test driver, which
ran one disk job per 10 ms step, so the one ground node served 100 chunks a second. A node runs its plan jobs one at a
time, so a ground node whose workers are that slow would have the same effect.

The remaining 4x is probably duplicate chunks on distant uplinks and the 100 ms between announcements. It was left, because
the previous plan stays in effect meanwhile.

| Step, on a loaded machine | One week | Ten weeks |
| --- | --- | --- |
| `plan import` of ION text, CPU time and memory | 7.4 s, 0.7 GiB | 118 s, 7.2 GiB |
| `plan publish` until the ground node uses the plan | 4.5 s | 43 s |
| That node's memory | 30 MiB | 34 MiB |

## The cost of an import

The import held the whole text, a tree node and a 64-byte record for each contact, every link, and the output text. Ten
weeks took about 16 times the CPU of one, although the input is 10.5 times as large.

Input and output are now streamed. Commands are appended to an array for each direction, and ION's rules are applied
afterwards, one node pair at a time. A sorted array alone would be quadratic for a plan in reverse order. A merge of the
pairs yields the links in order, so they are not stored. Each contact still needs 32 bytes, because any later line can
change or delete it. On 600 random ION and HDTN plans, the output and the messages equal those of 58a0ce5.

`benchmarks/fleet/measure_import.py --binaries OLD NEW`, on 8 shared cores with a load average of 3 to 6:

| Version | One week, CPU s | MiB | Ten weeks, CPU s | MiB |
| --- | --- | --- | --- | --- |
| 58a0ce5 | 11.2, 10.1, 10.4; later 6.9, 8.7, 9.0 | 737 | 102, 95, 89; earlier 115, 111, 108 | 7,385 |
| Streaming | 6.6, 4.9, 4.9 | 181 | 63, 61, 69 | 1,544 |
| And a prefetch of the next pair's contacts | 4.9, 4.7, 4.4 | 181 | | |
| And table lookups in batches of 1,024 | 3.6, 3.6, 3.3 | 180 | | |
| The same, alternating with the first row | 4.7, 4.6, 5.2; later 3.1, 3.7, 4.3 | 181 | 47, 46, 37 | 1,543 |

A wrong guess: streaming alone was expected to remove the excess CPU, but the merge and the table lookups, which miss the
cache, then took 45% of it. The ratio of the medians is now 10.2. The load changes one figure by up to 70%, so these runs
cannot exclude a small excess over linear growth.

## Behavior in detail

These rules hold in 0.4.0. The manual has only their summary.

**Contacts after a reload that needs a restart.** Until that restart, each running port takes the contacts of the
port with its `peer`, and keeps its own if the file has none. The fault then names `contacts` too.

- A published setting replaces that one field of each node's configuration, or adds an unknown tenant. `policy unset` withdraws it. With `--domain`,
  it applies only to data that starts in that domain. A tenant with only such settings or entries has a spool quota of 0 in the other domains, until it gets
  a fleet-wide setting. A domain's configured entry keeps its own values when the fleet-wide ones change.
  A domain's own minimum rate is met in addition to the tenant's others. Domains with an equal minimum rate share it as one total.
- If two commands change the same field, the second fails with exit code 6 unless it saw the first. Ground nodes order them through the catalog,
  so a change survives the loss of its ground node. A change through another node (exit code 2), or while the catalog is down (exit code 4),
  is refused. With `--unordered` it is published with a warning: the later one by the publishers' clocks then applies, and `policy show` lists the other as overridden.
- The `planned_` columns apply where they are set. Delay and loss are ignored, because nodes measure them. A link below
  1 kbit/s in both directions counts as unplanned, so that a corrected plan can pass through it.
- A plan travels in signed chunks, at about 11 bytes a link. Each node stores all chunks for its neighbors, and uses its
  previous contacts until the new plan is complete. A node whose volume is full forwards up to 4 MiB from memory.
  If the command is interrupted, run it again.
- To change a plan, publish the whole file with the same `--epoch`. Only the differences travel, so one changed row costs about
  1 kB. The whole plan is sent after large changes, after 32 changes in a row, or if another operator signed the current plan.
- Of an ION file, `a`, `c` and `d contact`, `a` and `d range`, and `@` apply. Registration, hypothetical, zero-rate and overlapping contacts are skipped and reported. As in ION,
  `@ +N` is cumulative and a leading 0 is octal.
- In an HDTN file, `rateBitsPerSec` applies, or else `rate` in Mbit/s. Times are Unix seconds if any start is 10^9 or more. Overlapping contacts merge at the higher rate.
