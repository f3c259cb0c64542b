# Streams, segments and generations

Simulated figures are single runs of `simulate --no-payload` on seed 1.

## How the ground learns what a stream is

A data packet has room for an 8-byte stream ID, not for a tenant, a file ID and a hash. These options were compared by
reasoning, and only the last was built for real payloads.

| Option | Cost |
| --- | --- |
| The ground asks the source | A round trip before each release, on the narrow uplink, and no release while the source is unreachable |
| The source announces the stream in a status request | Release depends on an unreliable message that may reach another ground node than the data |
| **A header in the first coded symbol** | About 150 bytes a segment |

The ID is a hash of the header. That catches a bit flip in a relay before a wrong tenant or index reaches the store, and
lets a restarted source continue a stream without having stored anything about it. Without payload there are no symbol
bytes, so queries carry the header. Pacing those like other queries first limited a simulated satellite to 490 files a
second.

## Segment size in scaled runs

An incomplete segment lives in one ground node's memory. At `--scale 0.01`, an unscaled 8 MiB segment held minutes of a
flow. `saturated`, one of three ground nodes killed at 40 s, when the goodput was 43.5 MB/s:

| Segment | Lowest 5 s goodput from 45 to 100 s | Repair symbols | Goodput from 30 to 40 s |
| --- | --- | --- | --- |
| 8 MiB | 36.7 MB/s | 93,000 | 43.8 MB/s |
| 256 KiB | 39.3 MB/s | 48,540 | 43.5 MB/s |
| 128 KiB | 39.1 MB/s | 39,175 | 43.3 MB/s |
| 256 KiB, no fault | 40.6 MB/s | 1,897 | 43.5 MB/s |

Segments now scale, with a floor of 272 KiB, which with its header almost fills 198 symbols. Files keep at most 256
segments until those reach 8 MiB. Recovering incomplete segments from the scratch disk was not built: it would not help
after a wipe, or while the node is down.

## Generation size

`small`, `--generation-size`. A handoff never spans generations, so small generations mean more handoffs.

| Symbols | Efficiency, scale 0.01 | Small file median | Efficiency, scale 0.3 | Simulator CPU for those 10 s |
| --- | --- | --- | --- | --- |
| 8 | 0.941 | 0.24 s | 0.936 | 6.8 s |
| 16 | 0.942 | 0.26 s | 0.936 | 5.2 s |
| 32 | 0.940 | 0.27 s | 0.939 | 4.2 s |
| **64** | 0.941 | 0.27 s | 0.938 | 4.1 s |

Goodput does not depend on it, because the code is systematic and the forwarder already cuts generations into short
handoffs on slow links. 64 has the lowest protocol cost and is the most that a row mask holds. These runs skip the
field arithmetic, which grows with the size of a handoff; see [handoff-size.md](handoff-size.md).

## Sending order

Ageing by a shrinking effective size eventually puts a 200 GB file ahead of every small file until it ends. Giving the
oldest file a tenth of the flow guarantees that it finishes, and costs the others 10% at most.

A wrong guess: ordering by exact unsent bytes. An opened 1,000-byte file needs a whole symbol, so it sorted behind the
unopened ones, and a flow opened thousands of files before it sent one. Opening a file now never raises its key.

## CPU

- The source does not hash what it reads. It checks its copy only when the ground rejects a segment, which saves the
  0.76 s/GB of SHA-256.
- The ground hashes and writes from the buffers into which the link decrypted. They are scattered and cold by then. In a
  microbenchmark on a loaded machine, hashing took 1.49 s/GB; prefetching 512 bytes of the next symbol gave 1.18, the
  whole symbol 1.24, and data in cache 0.90.
- Releasing 256 small files in a batch instead of 64 gave nothing measurable (595 and 515 files a second against 688
  and 492, on a heavily shared disk).

## Behavior in detail

These rules hold in 0.4.0. The manual has only their summary.

**Conflicts.** The receipt of a conflict with a published file also has a hash of that file's name, size, SHA-256 and metadata. A source whose file differs only
in its segment size takes that as the release.

- A file is cut into at most 10,000 segments. Its manifest names no satellite and no time, so equal submissions have equal *manifest
  hashes*. The ground keys its state by tenant, file ID and manifest hash, so two files with one ID never mix.
- Each segment travels as one *stream* (`stream_format.proto`), whose ID is a hash of its header, so a restarted source resumes. If the ground rejects a
  segment, the source checks its own copy and sends it under a new ID, so old and new data never mix.
- A large file starts to leave while it is still being accepted, under a random *upload ID* in place of the manifest hash. Nothing can be
  released early, because the manifest leaves only after the acceptance. If the upload fails or a restart interrupts it, the source asks the ground to
  discard its segments.
