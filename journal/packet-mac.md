# The MAC of a packet without AVX-512

## Problem

A relay computes two MACs over each symbol. Debian's intel-ipsec-mb 1.3 uses 128-bit instructions unless the processor has AVX-512, and then takes 299 ns for a packet instead of 95.
The benchmark machines and those of the full-size run have Zen 3 cores, which have 256-bit VAES and VPCLMULQDQ and no AVX-512. Two such MACs are 0.42 of a relay's 1.0 CPU s/GB.

## Decision

`vaes_gcm.cpp` computes standard AES-256-GCM with those instructions, and is selected only on such processors. It took 109 ns on the same core.
