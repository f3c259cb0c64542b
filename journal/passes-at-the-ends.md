# The passes over a byte at both ends

## Problem

One file should move at 85% of one core's SHA-256 rate, eight files at twice the rate of four quinn connections, and three nodes should take 4.5 CPU s/GB.
A ground node should take 4 s/GB on S3, and one machine should store 20 Gbit/s. [The manual](../docs/performance.md#the-ends-beside-quic) has the results. [The earlier attempts](byte-cost.md) predate encryption and lanes.

## The RAM disk

The only disk at hand carries 3 to 4 Gbit/s through the chain, so the benchmark uses tmpfs. Its 4 KiB pages cost what no real volume does with direct I/O. Two runs each of 18fe7184, for one file and eight, on an idle Zen 3 guest:

| Inputs, spool and store on | CPU s/GB of three nodes |
| --- | --- |
| ext4, with direct I/O | 7.7, 8.2, 7.7, 7.8 |
| tmpfs with `huge=always`, after two first runs that took 14.2 and 10.8 | 8.1, 7.8 |
| tmpfs with small pages, as `/dev/shm` | 9.7, 10.0, 9.1, 9.4 |

Huge pages therefore stand in better for a fast disk, and the manual reports both. `MADV_COLLAPSE` or mapped writes would give `/dev/shm` the same gain, but no spool or store belongs there, so the product has neither.
With `huge=always`, each small file takes 2 MiB, so use it only for large ones.

## Each pass, and the roofline

CPU s/GB from profiles of eight files on that guest, with huge pages. The profiler adds about a tenth. "After" also has the [packet MAC](packet-mac.md) and the lanes of the same days.

| Pass | Source: before; after | Ground: before; after | Can it go? |
| --- | --- | --- | --- |
| SHA-256 of the file and of its segment, in one loop | 0.73; 0.72 | 0.81; 0.78 | No: the release states it |
| AES-GCM-SIV | 0.38; 0.34, with the misses that the copies took | 0.36; 0.28 | No |
| Copies between symbols and contiguous buffers | 0.29; 0.20 | 0.21; 0.15 | One remains at each end, because a symbol has headroom and a direct transfer is aligned |
| CRC-64 of the write, and of the read-back | | 0.28; 0.26 | Only with the read-back |
| The kernel's file reads and writes | 0.50; 0.65 | 0.37; 0.46 | With direct I/O, only the read of the input copies |
| Lanes: the MAC and the socket's copy | 0.98; 0.92 | 0.64; 0.80 | No |
| The node's thread | 0.34; 0.31 | 0.49; 0.42 | In part |

The second profile ran at 12.6 Gbit/s instead of 9.1, with more lanes, so its cores shared more of their sibling threads and of the memory. Only the rows of the cipher and the copies compare.

**The roofline on Zen 3 is about 4.7 s/GB,** so 4.5 is out of reach there: two SHA-256 passes take 1.35, two cipher passes 0.55, two CRC passes 0.25, one copy at each end 0.3, the read of the input 0.15,
the kernel's sockets 1.3 for two hops, and four MACs an estimated 0.8. That leaves nothing for the protocol of three nodes. On a busy Zen 5 guest, one file on ext4 took 5.1 and 5.6.

S3 adds no pass but the copies into libcurl and the socket, of 0.15 together. The signature and the part's checksum are the segment's SHA-256, which the ground already has, so an unsigned payload would save nothing.

## Each change's own gain

On a shared Zen 5 guest, unless stated.

| Change | Gain | Kept |
| --- | --- | --- |
| GCM-SIV in place on the symbols, with the packet MAC's 256-bit primitives | 0.23 to 0.14 s/GB at each end in the cache. On Zen 3, cipher and copies together fell by 0.13 at the source and 0.14 on the ground | Yes |
| Huge pages for the intake's buffers and the read-back's | On ext4, pinning fell from 0.09 s/GB to nothing at the source, and from 0.12 to under 0.05 on the ground. One file: 2.9 and 3.1 Gbit/s before, 4.3 and 4.6 after | Yes |
| A ground node under 1 Gbit/s [wakes every 3 ms](step-coalescing.md) | With 16 stations at 0.5 Gbit/s, its thread took 2.0 and 2.4 s/GB instead of 2.2 and 3.1 | Yes |
| A batch looks for its generation at the end of the map first | 0.11 s/GB at that rate, to under 0.03 | Yes |
| The socket's buffer covers all ports that share it | Four stations overflowed a buffer for one, and backed off. With a large buffer set by hand, 10.2 Gbit/s instead of 7.5; on the idle Zen 3 guest, 20.0 instead of 15.3 to 19.3 | Yes |
| The CRC prefetches the next symbols | 0.20 to 0.12 s/GB on ext4. On Zen 3 only 0.02, because its carry-less multiplier binds | Yes |
| POLYVAL prefetches 2 KiB ahead | None | No |
| libcurl uploads from 256 KiB instead of 64 | 1.95 and 2.08 s/GB, against 1.92 and 2.12 | No |
| On tmpfs, writers gather 2 MiB outside the file's mutex (`experiments/gather-outside-the-mutex.patch`) | Zen 3, one file on `/dev/shm`: 9.1, 7.9, 8.8 Gbit/s against 8.7, 8.3, 8.5 | No |

**The cipher's kernel** produces the same bytes as libgcrypt, which remains the portable backend, so [the review's arguments](key-review.md#the-cipher) are unchanged. Tests compare the two for 1,145 sizes in random pieces, and check seven vectors of RFC 8452.
Of four planted defects, one passed at first: a counter that carries beyond 32 bits after the second block, where the RFC's vector ends. A searched nonce now wraps it in a long message.
A message with a wrong tag is decrypted and then encrypted again, under the stream's lock.

**Wrong guesses.** I expected the kernel to take 0.14 s/GB on Zen 3 too, but it takes twice that. And I expected S3 to explain the ground's 7.8 s/GB at full size. At 3.5 Gbit/s a ground node takes 2.0 s/GB on S3.
At the full-size run's 0.5 Gbit/s from 16 stations it takes 4 to 6, of which the workers have 1.9. The rest is the node's thread: batches of three packets, 2,500 feedback packets a second, and cold caches. No function has a tenth of it.

### One hash instead of two

The second hash costs 0.16 s/GB at each end on Zen 5, and nothing on Zen 3. On Zen 5 it also holds one intake at 77% of the SHA-256 rate. Neither option was built.

| Option | Why not |
| --- | --- |
| The header states the chaining value after the segment, and the ground checks only that | The segment's hash names its intent and its step in the store. Unchecked, it would let other bytes replace a verified segment until the commit |
| Manifests list chaining values instead of hashes | Spools, ground nodes and resubmissions of 0.3.0 depend on the manifest's hash, and S3 needs each part's SHA-256 anyway |

## The rates

Three alternating runs of `headline_figures.py` on an idle Zen 3 guest, whose SHA-256 ran at 12.4 to 12.6 Gbit/s. Each cell has Gbit/s, then CPU s/GB. The very first run touched the guest's memory for the first time.

| Case | 470dc185 | a541ae8 | quinn |
| --- | --- | --- | --- |
| One file, huge pages | 10.4, 10.3, 10.4; 6.8, 6.6, 6.5 | 2.3, 6.3, 6.4; 13.1, 7.4, 8.1 | 5.5, 5.6, 5.6; 7.6, 7.2, 7.3 |
| `/dev/shm` | 8.7, 8.3, 8.5; 7.4, 7.8, 7.7 | 6.2, 6.7, 5.9; 8.5, 8.7, 8.2 | 5.0, 5.5, 5.5; 9.1, 8.2, 8.3 |
| Eight files, huge pages | 12.4, 13.3, 14.3; 7.3, 6.8, 6.9 | 6.5, 7.7, 7.0; 9.8, 6.8, 7.8 | 11.1, 11.1, 11.2; 9.4, 9.1, 9.4 |
| `/dev/shm` | 12.0, 11.6, 11.0; 8.2, 8.1, 8.3 | 7.8, 7.1, 7.3; 8.9, 8.6, 8.6 | 11.1, 11.2, 11.2; 10.8, 9.9, 9.8 |
| The ground alone, huge pages | 26.3, 28.3, 26.7; 3.1, 2.9, 3.0 | 16.3, 16.6, 17.5; 2.5, 2.4, 2.4 | |
| `/dev/shm` | 24.0, 25.4, 22.6; 3.2, 3.1, 3.3 | | |
| S3 | 16.8, 16.3, 14.8; 2.5, 2.4, 2.6 | | |
| S3 at 0.5 Gbit/s | 3.6, 3.5, 3.8 s/GB | 4.4, 4.1, 4.1 | |

**Only the ground's rate into a directory, and its CPU time on S3 on this machine, meet their targets.** One file reaches 83% of the SHA-256 rate. A saturated ground node takes more CPU time than that of a541ae8, which does not decrypt a second layer.
What binds the rate into S3 was not traced. MinIO took about 7 s/GB in another run, on the same cores as four sources and four stations.

**One file** on huge pages moves at the intake's rate from 0.25 s on, and its receipt follows the acceptance by 0.15 s. On `/dev/shm` the store binds at 9 Gbit/s, because tmpfs admits one writer to a file.

**Eight files** are accepted after 0.6 s. The station then binds: its queue stays full, with 0.7 cores in its thread and 2.1 to 2.6 in its three other lanes. A link of 25 Gbit/s with 5% loss carries at most 22.7, but links of 40 gave no more.

## Small files

The intake binds: of 4.4 to 5.0 s for 20,000 files, the acceptances took 3.5 to 4.4. A call of `SpoolIndex::commit_records()` whose record was already durable still queued for the mutex of the sync, and thus waited for later syncs.
The index now uses the catalog's `GroupCommit`, with one write for a group. Idle Zen 3 guests, ext4 without a journal:

| Variant | Files a second | Kept |
| --- | --- | --- |
| Before; with the group commit, each directly after the former | 3,592, 3,662, 3,697; 4,700, 4,378, 4,365 | Yes |
| Before, on another guest: 64 connections; 128 | 4,025, 4,307; 4,598, 4,543 | No: two commands would take all of a user's connections |
| `headline_figures.py`: 470dc185; a541ae8 | 5,066, 4,558, 4,203; 791, 945, 1,092 | |

The target of 6,000 is missed.

## What remains

1. **A station's pacing.** `StationForwarder::poll()` sends at most 2 ms of its capacity in a step. With backhauls of 8 Gbit/s, stations that had credit and free cores sent 4.7, which fits steps of 3 ms. [Later runs](hard-traffic.md#eight-files-the-stations-pacing-is-not-the-limit) refuted that cause.
2. **A long queue at a station reorders a flow's last file.** The ground's incomplete streams then grew from 15 to 320 MB, and its store idled for 0.5 s. Deadlines were the cause, which is [now fixed](hard-traffic.md#one-ground-machine).
3. **A slow ground node's feedback** takes a fifth of its thread. An interval of 10 ms on a backhaul would halve that, and lengthen each repair. Measure the ground at full size first, which has not run with these changes.
4. **The CRC** takes 0.26 s/GB without AVX-512. XXH3 or a 256-bit CRC kernel should take a third of that.
5. **Small files.** Let one request carry several files, so that the intake's rate no longer follows its connections, and a file costs under the present 0.55 ms of the satellite's CPU time and 0.28 ms of the client's.
   The satellite's thread, at 0.11 ms for each file on Zen 5, and the ground's locks in `renameat2` and `mkdir` bind next. ext4 with a journal and XFS are still unmeasured.
6. No ARM core has run any of this. There libgcrypt still needs its two copies.
