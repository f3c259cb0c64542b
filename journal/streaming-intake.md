# Intake: fewer copies, and sending before the acceptance

**Problem.** `send --wait` moved 2 GB at 1.4 Gbit/s, because the intake took about 4 s/GB and nothing was sent meanwhile. It copied each
byte six times, and hashed it twice on the same thread.

Unless a table says otherwise, figures are single runs of `compare_peers.py` or `node_targets.py` on a 32-vCPU AMD EPYC guest with ext4.
The guest of the first series has no VAES or GFNI. In the second series the host was contended: the guest waited 7 to 68 vCPU seconds in
each group of runs, and equal runs can differ by a factor of two.

## Roofline

| Stage | Bound on that guest | For one file, Gbit/s |
| --- | --- | --- |
| The plain SHA-256, which cannot be split | 1.54 GB/s | 12.3 |
| The segments' SHA-256, on another thread | The same | 12.3 |
| A direct write; a direct read, one at a time | 2.5; 2.3 GB/s | 20; 18 |
| A station with one packet thread | 1.8 s/GB | 4.4 |
| The store's read-back, which follows the transfer | 2.3 GB/s | With the first row, 7.4 |

The target of twice one QUIC connection is 9.9 Gbit/s there, which is above the last row unless parallel reads are faster. The three
SHA-256 passes, two on the source and one on the ground, take 1.95 CPU s/GB, against 3.6 for everything that the peer does. Two
encrypted hops then cannot fit into the rest, so the CPU target needs a cheaper hash, and the ledger's format rules that out.

## Sending early

| Option | Verdict |
| --- | --- |
| Hash first, and copy while sending | The first packet of 200 GB still waits two minutes |
| Put the manifest into the last segment | The ground would need two rules for where a manifest is |
| Rename the staging once the manifest hash exists | It races with every ground node that is writing, and S3 has no rename |
| Stage under an upload ID for good, and withhold segment 0 | Chosen. The ground's rule that a commit needs segment 0 is what prevents an early release |

Only segment 0 names the manifest hash, so that no stream's ID changes at the acceptance. The ground then cannot tell from the other
segments whether a ledger record is this file's. It only says that there is one, and the source asks. The cost of the design is that an
aborted upload occupies the store until its lease ends. A message to discard it was left out, because a crash would need the lease anyway.

## Taking the file

The client confirms an attached file with the request's body, after the node has read it. That keeps its veto over a file that has
changed, without a second protocol. A rename is limited to files of the node's user: another owner could reopen a descriptor that it
still holds, and change or enlarge the accepted file. After a reflink the node hashes the clone, so that the hashes describe the spooled
bytes even if the original has a writer that leaves no trace.

Multi-buffer SHA-256 was not used. It needs many streams, and [had failed before](node-speed.md); one file has two, which two threads
already run at the roofline. Interleaving both in one hand-written SHA-NI loop could save up to 0.65 s/GB, and was not tried.

## Results

| First series, one packet thread | Gbit/s | CPU s/GB | Acceptance, s | First packet, s |
| --- | --- | --- | --- | --- |
| 2 GB, one copy | 3.45, 3.17, 3.67 | 8.2, 8.8, 7.7 | 2.8, 3.1, 2.4 | 0.05, 0.04, 0.05 |
| 2 GB, renamed | 3.32 | 7.9 | 1.46 | 0.05 |
| 2 GB, one copy on a RAM disk | 3.68 | 9.5 | 1.48 | 0.05 |
| quinn, one connection | 4.97 | 3.6 | | |
| Eight files of 0.4 GB | 3.09 | 8.2 | 2.7 | 0.12 |
| quinn, four connections | 10.72 | 4.1 | | |

The rename accepts at 11 Gbit/s, which is 89% of the hash's roofline. The copy shares its disk with the sender's reads and the store's writes.
Neither limits the transfer any more: the station's thread was busy for 3.6 of 4.6 s. In the profile, AES-GCM took 14%, mixing 8%,
socket copies 4%, the workers' copies 3% and the intake's only copy 1.4%. SHA-256 had no symbols; its rate implies 25%.

| Second series, with packet threads | Gbit/s | Acceptance, s | Kept |
| --- | --- | --- | --- |
| Unchanged; quinn reached 4.87 | 1.55 | 3.4 | |
| Allocate the content file in advance | 4.30 | 2.6 | No |
| Read back into an aligned buffer, without a copy | 4.13 | 2.8 | No |
| The same on 24 threads, with a renamed file | 1.97 | 1.9 | No |

None of these can explain a factor of two, so the series shows only its noise.

## Small files

| Files a second | Result | Kept |
| --- | --- | --- |
| 1 kB, `send --wait`, first series: RAM disk; disk | 7,028; 2,328 | |
| The same on a disk, second series | 1,034 | |
| 24 store jobs instead of 6 | 1,460, for three times the ground's CPU time | No |
| Also 48 client jobs, and no holes in the growing pack | 1,062 | No |
| Acceptance alone, with 16 and 48 client jobs | 2,711 and 4,356 | No: the store is slower, and six clients would exceed the API's connections |
| Acceptance of 33 kB files, first series: own files; shared packs during a burst | 1,567; 2,077, at 1.7 and 1.0 CPU ms a file | Yes |
| The same in the second series, with packs of 1 and 8 MiB | 2,507 and 2,655 | No |

The target of 5,000 is met only without a disk. A release creates a directory, a file and a ledger record, and syncs each. If a sync takes
0.4 ms, six jobs allow at most 5,000 files a second, and more jobs mostly added CPU time. The ground took 1.0 ms a file on the disk and 0.33 ms
on the RAM disk. The next attempt should be one `syncfs` for each batch, although that also waits for every large segment on the volume.

## A full spool

A refused file has no connection on which it could wait, so the spool remembers the refusal for 3 s. Reserving its bytes
was rejected, because a file that can never fit would hold them for good. Lower priorities instead wait only while their tenant has something
to send. The fault simulation counted these refusals as needless, since the spool had space. Its checker now accepts one only
directly after a justified refusal of a higher priority for the same tenant.
