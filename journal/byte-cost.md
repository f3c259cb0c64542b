# The file's SHA-256 on the ground, and the cost of a byte

**Problem.** For a file of several segments, the ground signed the manifest's SHA-256 without computing it. Segments arrive in any
order, and those of a striped file on several nodes, so no node sees the file in order.

## Options

| Option | Verdict |
| --- | --- |
| Hash the staged file at the commit | Serial: 140 s for 200 GB at 0.70 s/GB, and a download from S3. Kept as the fallback |
| Replace the segments' hashes with chaining values | One pass at each end. But an older ground node rejects every segment, S3 needs each part's SHA-256, and a file that is submitted again after an upgrade gets another manifest hash and so a conflict |
| Add the chaining value to the stream header, as a hint | Chosen. Manifests do not change, and older nodes ignore the field |

A ground node continues the file's hash from the hint, and records the step: the segment, the input and the output. The commit follows the
steps from SHA-256's initial value, and reads each segment whose step is missing or has another input. So it never trusts a hint. A step is
an empty progress record. On S3 that is one more request for each segment, so files of up to 64 segments keep their steps only in memory.

The ground now needs two hashes of each segment. They have the same blocks, so one SHA-NI loop can share the message schedule.

| Intel Xeon guest, input in cache | CPU s/GB |
| --- | --- |
| One hash, OpenSSL | 0.70 |
| Two hashes in one loop; the same in pieces of 1,408 bytes | 1.03; 1.08 |

I expected the second hash to be free. It costs half of the first. One loop would limit a file's intake to 7.8 Gbit/s instead of 11.4, so a
pipelined intake keeps two threads. ARM has no such loop yet.

## Profile

1357db8, eight files of 0.4 GB on tmpfs, as parts of all samples, of which the proxies and the harness have a quarter: the kernel's page
allocation in the nodes 14%, workers that spin on tmpfs's inode lock 12%, SHA-256 12%, AES-GCM 3%.

`benchmarks/node/headline_figures.py`, alternately, on 32 vCPUs that other builds were using (load 15). Only large differences count.

| | Gbit/s | CPU s/GB | Ground, MiB |
| --- | --- | --- | --- |
| One file: 1357db8 | 3.9, 8.2, 8.6 | 16.4, 9.5, 9.5 | 368-419 |
| With the file's hash | 7.8, 6.1, 6.6 | 9.9, 11.6, 9.4 | 256-395 |
| Also the changes below | 6.7, 7.9, 7.5 | 9.3, 9.0, 8.4 | 237-332 |
| quinn, one connection | 5.1 | 3.7; 8.8 for two hops and two hashes | |
| Eight files: 1357db8 | 5.9 | 14.1 | 1,321 |
| With the hash, the changes below and that day's link changes | 6.1 | 9.1 | 372 |
| quinn, four connections | 11.3 | 4.3 | |

The changes were measured only together: a mutex for each tmpfs file, so that writers sleep; no direct I/O on tmpfs; a read-back into an
aligned buffer; and a pipeline only for the first of concurrent uploads. Contiguous buffers, sending from the intake's buffer and
read-ahead across files were not tried.

## The slowdown at the end of an intake

It was not reproduced. Reading found two things that changed at the acceptance, and both are fixed. The file moved to another ground node.
And an upload reported an acceptance time of 1970, so it ranked as its tenant's oldest file until it was accepted.
