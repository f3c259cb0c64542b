# When the source repairs

Links repair their own loss, so a symbol that is missing on the ground is nearly always in a queue. Under saturation it
can stay there for 10 s or more, while on an idle mesh a real loss should cost about a second. The design study showed
the price of guessing low: with a median delay of 467 ms, timeouts of 100, 300 and 500 ms gave a goodput of 0.22, 0.51
and 1.00.

Figures are single runs of `simulate --no-payload --scale 0.01 --drain 0` on seed 1. The mesh code changed between
tables, so compare only within one.

## The rules

Two rules cost nothing, and were there from the start. Silence never causes a repair; only a report does. And a stream
is repaired only once it is completely sent, because its segment could not have completed earlier.

The other three were removed one at a time, on the first 30 s of `degraded`:

| Variant | Non-innovative | Efficiency |
| --- | --- | --- |
| All three | 0.06% | 0.938 |
| Lateness counts from the send time, not from the batch's deadline | 0.11% | 0.938 |
| No longer wait for a stream that is still making progress | 0.12% | 0.937 |
| The timeout does not follow the peak lateness | 0.81% | 0.931 |
| None: a fixed 0.8 s | 11.7% | 0.828 |

The peak is kept for each satellite, not for each flow: most flows carry one or two files and would never get a sample.
The deadline supplies the part that differs between flows. A sample is the last time at which a symbol was seen
missing, because the time at which it was seen present mostly measures the query interval.

## The congestion margin

Those rules fail when files are small and everything is late. A repaired generation gives no sample, so a timeout that
is too short stays too short. The margin adds the duration of the satellite's current backlog, and a second for each
32 symbols (plus 0.5% of those sent) that it repaired recently, up to 12 s.

| First 30 s | Without | With |
| --- | --- | --- |
| `small_flood`, non-innovative | 1.26% | 0.80% |
| `saturated --routing ecmp`, non-innovative | 7.6% | 0.63% |
| The same, efficiency | 0.722 | 0.761 |

The two builds also differed by some forwarding commits, and the two terms were not measured separately. What remains
in `small_flood` is mostly early repairs of single small files by satellites without a backlog; over the whole 70 s it
is 0.37%. The cost is latency after a real loss on a busy satellite: up to 12 s more for that file.

## What failed

- **The margin on every repair round.** With 20% real loss, a 20 MB file did not finish in 60 s. A generation that has
  data and has already been repaired now skips the margin.
- **Twice the deadline's lead as the reference time.** No visible gain on `small_flood`. Removed.
- **Samples from any confirmation.** A segment that a failed ground node had stored looked like a late arrival, and
  lengthened the timeout by seconds. A sample now needs the same node to report first the gap and then the data.
- **Charging data that a ground node lost to its flow at a tenth.** With one of three ground nodes killed in
  `saturated`, the lowest share ratio went from 0.921 to 0.930 and efficiency from 0.929 to 0.927. Removed; the code is
  in commit 41b52a0.

## After a ground node dies

Real processes needed 13 s to stay above 0.90 of the bound, against a target of 10. These runs are `simulate` of
`saturated` at scale 0.01 for 35 s, with `ground-0` killed at 10 s, once for each cell. Temporary logging matched each
repair to what that node held.

| Repair symbols, with payload | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| For segments that were incomplete on the dead node | 19,069 | 20,376 | 29,083 |
| For segments that it had stored, including repairs before the fault | 376 | 157 | 85 |
| Others | 572 | 105 | 87 |

So repeats of stored data are not the cause. On seed 1 the node held 22,546 symbols, 0.7 s of the fleet's capacity, in 269
segments of 245 flows. That is about one segment for each flow, so finishing segments in another order gains little. Only
smaller units of storage reduce it (seed 1, without payload):

| Segment | Symbols lost | Segments stored | Efficiency |
| --- | --- | --- | --- |
| 272 KiB | 21,512 | 6,835 | 0.930 |
| 136 KiB | 15,662 | 11,911 | 0.933 |
| 80 KiB | 11,886 | 18,184 | 0.925 |

Neither was kept: 27% fewer lost symbols cost 74% more durable writes. Storing parts of segments would cost as many, and
S3 has no part below 5 MiB, so it was not built.

What could change is when the repairs are sent. A source needed two reports, 3 s or more apart, to accept the new node. It then
finished the segment, and queued the repair behind the whole next one. A mean flow needs about 5 s for each.

| Variant, with payload | Seconds until none is below 0.90: seed 1, 2, 3 |
| --- | --- |
| Before | 16, 8, 15 |
| A: the second query follows after 0.4 s | 16, -, - |
| B: a first query 0.4 s after a stream starts, so that a young stream sees the change of node | 13, -, - |
| A, B | 13, 11, 14 |
| A, B, C: after a revocation, ask the store at once and repair each generation that is sent | 9, -, - |
| A, B, C, D: progress does not triple the timeout of symbols sent before the revocation | 10, 6, 14 |
| The same, but B only for a file's first segment, and the others inherit its node | 10, 8, 14 |
| C, E: those repairs go to the front of the file's queue | -, -, 9 |
| A, B, C, D, E | 7, 8, 8 |
| **A, C, D, E (chosen)** | 9, 9, 8 |

B lost because it adds 42% more replies, with or without a fault, or about 20% with inheritance. Runs without payload
mislead here (10 s before, 8 s with A), because their streams send an early query for the prefix.

On seeds 9, 10 and 11, which were not used for tuning, recovery went from 10, 12 and 1 s to 6, 8 and 8 s. **No fewer bytes are
repeated.** The dip is shorter and deeper: its lowest second from 3 s after the fault went from 0.86-0.91 to 0.79-0.85, and to
0.71 on seed 3. Seed 11 had stayed just above 0.90 throughout. Efficiency rose by 0.002 on each of the three. Over 75 s
of seed 3 without payload, it went from 0.937 to 0.936, and the lowest share ratio from 0.919 to 0.906.

The first 170 s of `faults`, without payload, in which ground nodes are killed, paused and wiped:

| Before, after | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Efficiency | 0.922, 0.924 | 0.922, 0.921 | 0.919, 0.918 |
| Lowest share ratio | 0.96, 1.01 | 1.53, 1.45 | 1.16, 1.18 |
| Small file p99, s | 2.48, 3.36 | 3.34, 3.33 | 2.85, 2.70 |

On seed 1, 28 small files instead of 21 took more than 2 s. The cause was not found.

## Redundancy of the `end-to-end` baseline

The source estimates the path loss from first-pass ranks, and adds mixtures for the mean plus a margin in standard
deviations. On `small`:

| Margin: bulk, express, repair | Efficiency | Non-innovative | Small file median |
| --- | --- | --- | --- |
| -1, 1, 0.5 | 0.833 | 5.7% | 0.30 s |
| 0, 1, 0.5 | 0.810 | 9.6% | 0.27 s |
| 0, 0, 1 | 0.802 | 10.3% | 0.30 s |
| no redundancy, 1, 0.5 | 0.819 | 6.1% | 0.36 s |
| no redundancy, no redundancy, 0.5 | 0.812 | 6.1% | 1.46 s |

On an earlier build, a margin of 2 everywhere gave 0.69 against 0.83 for (0, 2, 2), and no redundancy with a repair
margin of 2 gave 0.86 at a median of 1.57 s. That last setting was not repeated with the congestion margin.

The first guess was (0, 2, 2), and a test asserted its consequence: more than twice as much redundancy as repair. The
best setting above moves symbols from redundancy to repair, and fails that assertion. So that no test is loosened, the
baseline uses **(-0.5, 1, 0.5)**, which costs it 1 to 2 points of efficiency
([promise-check.md](promise-check.md#changes-to-fault-tests)). Allow for that in a comparison with it.

## Behavior in detail

These rules hold in 0.4.0. The manual has only their summary.

**An idle tenant.** A tenant with nothing left to send
waits only until a symbol that was due 5 s later has arrived.

- While a receipt is missing, the source sends queries (`status_format.proto`).
  A report of progress is unsigned and decides only what the source sends.
- Links repair their own loss, so a missing symbol is usually just in a queue. The source therefore sends a repair only when a report still
  shows the deficit after a timeout, which follows the recent delays, from 0.8 to 30 s. Silence never causes a repair.
- After a restart, or when stations have replaced a failed ground node, the source asks which segments are stored and sends only the others.
  A ground node drops incomplete segments after two hours without a query.
