# Field kernel and decoder

## Problem

Every relay solves and recodes each handoff, at up to 10 Gbit/s on one core, and flight computers have no GFNI.

## Kernel

The design study measured dense encoding of 64 symbols at 6.0 Gbit/s for ISA-L, 8.3 with cached tables, 6.1 for
hand-written AVX2, 5.9 for Highway and 24 for GFNI with four fused rows. So there are two kernels: GFNI, and ISA-L with
cached tables for all other processors.

`coding_benchmarks`, Zen 5 under other load, 1,408-byte symbols, in cache, Gbit/s of a 64-symbol generation, one run:

| Mixtures | 1 | 3 | 6 | 64 |
| --- | --- | --- | --- | --- |
| Encode, GFNI / ISA-L | 429 / 358 | 327 / 204 | 176 / 95 | 26 / 10 |
| Decode, GFNI / ISA-L | 317 / 177 | 225 / 120 | 128 / 77 | 10 / 4.8 |

The study reached 1,308 for one GFNI mixture. These kernels also prefetch, which is only overhead in cache, but a relay's
symbols are not in cache (`relay-speed.md`). `CROSSFLOW_PORTABLE=1` selects ISA-L, to measure it on a machine with GFNI.

### AVX2

Those figures are in cache. ISA-L reads all 64 inputs in parallel, so its caller prefetches them first, and the reads from memory do not
overlap the arithmetic. A third kernel works on eight inputs at a time, and prefetches the next eight.

| CPU s/GB of input, for 1, 3, 6 and 9 mixtures | In cache | From memory |
| --- | --- | --- |
| Zen 3, ISA-L | 0.044, 0.089, 0.138, 0.218 | 0.148, 0.180, 0.227, 0.305 |
| Zen 3, AVX2 tiles | 0.028, 0.057, 0.114, 0.187 | 0.080, 0.084, 0.138, 0.208 |
| Zen 5, ISA-L with AVX-512 | 0.027, 0.047, 0.085, 0.124 | 0.111, 0.121, 0.153, 0.187 |
| Zen 5, AVX2 tiles | 0.029, 0.051, 0.111, 0.179 | 0.068, 0.090, 0.147, 0.215 |

So it is selected only without AVX-512. The Zen 3 rows lack the barrier against register spills, which gained 5-8% on Zen 5.

## Decoder

Elimination on the payload as packets arrive passes over the symbols once for each mixture. The decoder instead reduces
only coefficients, and computes all missing symbols in one pass at the end. The same code therefore gives exact ranks
without payload.

An augmented matrix needs 128 bytes a row and work for each original. The exchange method needs 64: a mixture takes the
slot of one missing symbol, and its row expresses that symbol in terms of all slots. An original then only sets a bit.

Coefficients are never zero, so one mixture always repairs one loss. With a larger deficit, about one handoff in 255
needs an extra mixture.
