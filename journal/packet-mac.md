# The MAC of a packet without AVX-512

## Problem

A relay computes two MACs over each symbol. Debian's intel-ipsec-mb 1.3 uses 128-bit instructions unless the processor has AVX-512. The idle benchmark machines have Zen 3 cores, which have 256-bit VAES and VPCLMULQDQ and no AVX-512.
There a MAC took 283 ns, so two were 0.42 of a relay's 1.1 CPU s/GB. That was the largest single cost.

## Options

One packet of ciphertext in the cache: 1,408 bytes of associated data and a header of 43. In ns, on an idle Zen 3 guest unless stated.

| Option | Time | Verdict |
| --- | --- | --- |
| intel-ipsec-mb 1.3 | 283; 95 on Zen 5 with AVX-512 | Stays for AVX-512, and for processors without VAES |
| [Debian's other libraries](packet-lanes.md#one-core) | 278 to 469 on Zen 5 | No faster |
| OpenSSL 4.0.1 of conda-forge, through EVP | 243 on a loaded Zen 5; 355 with AVX-512 masked | No faster, and not in Debian |
| Own code: 16 blocks for each reduction, with Karatsuba's method | 139 | The general path |
| **The same, with the header in registers, and hashed with the symbol's last blocks** | **114** | Chosen for packets of that shape |
| That with 32 blocks for each reduction; without Karatsuba's method | 114; 137 | Not kept |
| That with a prefetch of the next packet inside the loop | 115; from memory, 120 against 126 | Not kept |

The limit is 138 multiplications of two cycles each, or 86 ns. A packet that is encrypted whole takes 295 ns instead of 420, and a control packet 69 instead of 56.

`vaes_gcm.cpp` is standard AES-256-GCM, so the wire format is unchanged. It has no branch or address that depends on a secret. `PacketCipherTest` compares it with OpenSSL for every size of a header and a symbol,
and for random keys and lengths. We maintain it only until Debian has a library that is as fast.

## Results

A real relay on one core of an idle Zen 3 guest, in three alternating runs of one executable:

| Cipher | Gbit/s | CPU s/GB |
| --- | --- | --- |
| intel-ipsec-mb | 8.2, 6.6, 6.6 | 0.97, 1.21, 1.21 |
| `vaes_gcm.cpp` | 9.7, 9.2, 8.6 | 0.82, 0.86, 0.92 |

**My first version gained nothing that I could see,** although it halved the time in a loop. The relay still spent 41% of its samples in it, half of them on the header: a byte loop, and loads of bytes that had just been stored.
A loop hides that latency behind the next packet's hash, and the relay's other work between two packets does not. With the header in registers, the share is 26%.

The hosts' other guests change these times by up to a factor of two between runs, so only runs that alternate on one guest compare.

## What remains

- ARM uses OpenSSL's provider interface, whose fixed cost for a packet is probably larger than its hash. Nobody has measured it on an ARM core.
- One call for a run of packets could overlap their reductions, for at most a quarter of the MAC's time.
