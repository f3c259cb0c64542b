# The spool

**Problem.** An accepted file must survive any crash, and a satellite must accept 2,000 small files a second. The design study
measured 840 synced file creates a second, 2,550 SQLite commits a second with one row each, and 25,000 rows a second in groups
of 16.

Figures come from `storage_benchmarks` on 8 shared cores and one shared virtual disk (ext4 without a journal), at a load average
of 2 to 7. Wall times vary by a factor of two between runs.

## Where small files go

Files a second, accepted, read and acknowledged (`spool_small_files`):

| Size | In SQLite, 1 thread | Own file, 1 thread | In SQLite, 16 threads | Own file, 16 threads |
| --- | --- | --- | --- | --- |
| 1 kB | 3,110-3,250 | | 4,310-4,680 | |
| 32 KiB | 2,040 | 540 | 2,640 | 1,390 |
| 64 KiB | 1,770 | 850 | 1,560 | 2,810 |

The first limit was 64 KiB. There the one connection, which writes every byte twice, loses to parallel files, so the limit is
32 KiB. Group commit gains far less than the study's 10x. The likely cause, not profiled, is that reads share the connection and
wait for each sync. A second connection needs shared memory in the VFS; the target is met without it.

**Tried and reverted.** A flood of small files showed seconds of latency, and we guessed that commits starved the sender's reads on
the connection's mutex. Serving reads in order through the commit groups changed nothing: p99 was 5.6, 4.2, 2.6 and 3.5 s against
4.9, 4.6, 3.1 and 3.5 s in alternating runs, on a machine that lacked CPU (load average 50).

## SQLite on our own file interface

The options were SQLite's Unix VFS in the daemon with another for the simulator, or one VFS over `FileSystem` for both. We chose
one, so that fault tests run the daemon's code. Exclusive locking mode keeps it at 130 lines. A simulated spool with three
files takes 0.3 ms and 250 kB, so 6,000 take 1.8 s and 1.5 GB.

## What the fault tests found

- **The cautious setting lost a commit.** The VFS first did not declare power-safe overwrite, so that SQLite would pad each commit
  to a sector. SQLite writes the end of that padding *after* the sync. When the next sync failed, the simulated disk dropped the
  padding, a later commit succeeded behind the gap, and a power loss cut the log there. The VFS now declares the flag, as SQLite's
  own does.
- **A failed commit can come back.** Its frames may be complete in the log, and a restart recovers them. Deleting the content at
  once gives a record without content, which the test catches when that defect is planted.
- **Visible is not durable after a kill.** Syncing the log at start-up is not enough after a failed sync; it must be written
  again. Planted, this is caught too, as are a missing content sync and a missing directory sync.

## The default quota

An equal share (1/30) refuses a lone tenant on an empty spool. A fixed half lets two tenants fill it. A dynamic threshold, 90% of
what the others leave, does neither. A tenant's only file is exempt, or a file of 95% of the spool could never be sent.
