# Cut-through recoding

## Problem

A relay solved each handoff before it forwarded any of it. Only 167 of 4 million symbols crossed a relay as mixtures, so
the coding was FEC on each link, and on a busy link nearly every handoff waited for a repair round. Forwarding from partial rank
needs a name for a mixture of mixtures, and the 64 bytes of framing had five to spare.

## Options for that name

Only the last was built. The costs of the others are calculated.

| Option | Cost | Verdict |
| --- | --- | --- |
| 64 coefficients in every packet | 4.3% of efficiency | No |
| Dense vectors in a descriptor for each handoff | 1.1% with a quarter of mixtures, and a lost descriptor stalls its handoff | No |
| Forward originals at once, but keep them to solve the rest | Shared ownership of buffers, and a second read of each from DRAM | Still FEC on each link |
| Retransmit lost mixtures instead of mixing them again | No repair ahead of feedback for a fifth of the symbols | No |
| Eight coefficients over a seeded basis, as in BATS codes | Narrower fields: handoff ID 24 bits, repair seed 16, coding index 8 | Chosen |

Rank is still counted in the coordinates of the handoff. Counting it over the basis would never complete a handoff whose
rows are dependent, as after a bit flip.

## Results

| Figure | Before | After |
| --- | --- | --- |
| `measure_relay`, Gbit/s per CPU second, three alternating runs on a loaded 32-core machine | 10.5, 8.6, 7.1 | 9.8, 9.9, 12.5 |
| Its goodput in Gbit/s; its peak memory in MiB | 8.92; 106 | 9.08; 77 |
| `saturated` at scale 0.02 for 40 s: efficiency; non-innovative | 0.9501; 0.01% | 0.9493; 0.01% |
| Relayed symbols that are mixtures; symbols that the ground solves | 0.004% | 15%; 22% |
| Small files on idle links, 10 ms polls: p50 / p99 s | 0.170 / 0.477 | 0.162 / 0.385 |
| The same with 1 ms polls | 0.083 / 0.237 | 0.083 / 0.257 |

The last row refuted my guess. Express handoffs on an idle, fast link already completed in their first round, so cut-through by
itself gains them nothing. It helps where a handoff outlasts a poll or needs a repair round. The columns also differ by wire
format version 2, and in the last two rows by the change to runs without payload that is described below.

`measure_relay_delay` is what one relay adds to the completion of 1 MB at 2.5 Gbit/s and 5% loss, with a 19 ms round trip:

| Variant | ms |
| --- | --- |
| Retransmission | 9.4 |
| Bulk margin: mean + 1 standard deviation | 10.4 |
| Express, mean + 2.5 standard deviations + 0.5 (the earlier rule) | 4.9 |
| Mean + 3 standard deviations + 1.5 | 1.7 |
| The 99.9th percentile of a Poisson distribution (chosen) | 1.8 |

Mixtures travel on as batches of one to three symbols, for which a normal approximation is too small. The constant 1.5 also added a
mixture to every express handoff on a lossless backhaul, which raised non-innovative packets from 0.36% to 0.94%.

## What it cost

- Handoffs are smaller: 5.3 packets on `saturated` at scale 0.02. That simulation took 105 CPU seconds instead of 59, although the
  first was a Clang -O1 build and the second GCC -O2. `measure_relay` covers only a first relay, whose input has whole handoffs.
- An original that arrived after a mixture had taken its slot displaced the next original in turn, which made the generation
  dense. The decoder now moves the mixture instead.
- Decoded symbols have gaps, and the testbed recorded each run of them. Scoring 20 s of `nominal` at scale 1 had not ended after
  200 s. Ranges are now assigned in the order of decoding.

## Two artifacts of the testbed

The median small file took 0.143 s against a physical floor of 0.055 s. The excess grew by about 7 ms a hop, because the testbed
polled every 10 ms even at full rate, where a real node polls every 1 ms. With 1 ms the median was 0.069 s. Most of the gain in the
median since the release is this correction, and not coding.

A run without payload sent each stream's header in a status query, over one path with retransmission. A file could not be released before
that query arrived, whatever protected its symbols. The simulator now supplies the header when symbol 0 is decoded.

## The tail of a bulk file

Only a file's last handoffs delay it by a second round, and a batch's deadline says when its file ends. Batches within one round of their
deadline now get the express margin from spare capacity. A relay then adds 1.8 ms instead of 10.4 ms in `measure_relay_delay`.

| `large_files`: mean / p95 s | Without | With |
| --- | --- | --- |
| Scale 1, 148 files | 0.458 / 0.766 | 0.444 / 0.693 |
| Scale 0.02, 300 files, with a margin of 3.7 standard deviations | 0.555 / 0.912 | 0.573 / 0.959 |

On slow links the mixtures take longer than the round that they save, so the rule applies only where a generation lasts less than a tenth of a round.
