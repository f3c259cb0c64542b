# The client API and watched directories

## Problem

Acceptance blocks on hashing and fsync, which must not delay the event loop. A full spool must refuse a 200 GB file
before it is uploaded. A client must follow thousands of transfers cheaply, and retry safely.

## Decisions

- **A thread per connection**, with Beast's parser on a blocking socket. An asynchronous server would still need a
  blocked thread for each upload, plus a queue between the two. Connections are limited to 256.
- **Concurrency instead of a batch request.** The study measured 2,550 SQLite commits a second with one row each, and
  25,000 rows a second in groups of 16. So `send` and the watcher submit 16 files at once, and the spool groups them.
  The response does not wait for the event loop: tasks run in order, so any later request sees the file.
- **A long poll with a cursor**, not an event stream. It works with curl, holds no state per client, and makes a restart
  an explicit gap.
- **The client generates file IDs**, so a retry after a lost response is a duplicate and not a second file.
- **No logging library.** Events need JSON or logfmt escaping and a rate limit per event name. spdlog has neither, and
  only one write to standard error would have been left for it.

## Which files has a watcher sent?

| Option | Fault |
| --- | --- |
| Random IDs and a durable list | A crash between acceptance and the list sends the file twice |
| ID from the contents | Reads and hashes each file twice (0.76 CPU s/GB more), and every file at each restart |
| ID from the name, size and modification time | Other contents with the same attributes are never sent |
| **That ID, plus an unsynced index that includes the inode and change time** | Chosen. A file that the index lacks is submitted; the spool recognizes a duplicate, and a conflict gets a second ID |

A settle time alone would send half a file when its writer stalls, and inotify does not know writers that predate the
node. So the watcher also asks for a read lease, which the kernel refuses while any process has the file open for
writing.

## Faults found

- A stopping node truncated uploads with status 400, which a client does not retry. It is now 503.
- CLI11 reads the argument `[a]` as the list `a`, so `send --move '[a]'` would have sent and removed another file.
- Metadata that was not UTF-8 was accepted, although the tenant's JSON manifest cannot hold it.
- The planned rate followed the unsent bytes down, so
  the last 0.8 GB of a 3 GB file took 3.3 s. The demand estimate now holds its peak.
- With 20,000 files of 1 kB, nothing was sent while submissions continued, and the source used 36 CPU s. An opened file
  counted its padding, so it moved behind every unopened file of its size, and each selection scanned all open files.
  Bounding the scan gave 6.5 CPU s, and correcting the order 4.4.

## Behavior in detail

- Finished transfers that a satellite remembers: The newest 100,000, or as many as fit an eighth of its memory.
- Sent but unanswered: 16,384 files, or as many manifests as fit a sixteenth of the memory, and 4,096 segments of each file. Further ones wait.
- The API: 32 KiB of headers, 256 connections and 4 unread listings, event pages or exports for each user (a further one gets 503 after 10 s), 1,000 transfers in a page, 300 s for a long poll, 20,000 retained events.
- Commands: 16 KiB each; 256 unfinished ones for a satellite, and 50,000 in all; 10,000 copy commands on which a deletion can depend; 44 MiB for both kinds together.
- An upload: 4 GiB. A satellite fetches 8 at a time.
- An inventory: 64 MiB, 4,096 stations and 256 ground nodes.
- `scenario generate`: 20,000 satellites, 2,000 stations and 2,000,000 files.
- `--product ID` groups the files of one command into a *product*. If some are refused, repeat the command; `--wait` includes the earlier files.
  To replace a member, give `--replaces` and the same name. A satellite that does not know the product also needs `--metadata crossflow.product_file_count=COUNT`.
- The output is sent only if the program exits with 0. For a pipeline, run `bash -o pipefail -c 'tar c logs | zstd'`. The end of a pipe does not show
  a failure, so any other pipe needs `--assume-finished` or `CROSSFLOW_ASSUME_FINISHED=1`. `--retry` cannot read a refused stream again.
- `--move` removes a file once the spool holds it durably. Where it can, the node renames the file into the spool, which needs no free space.
- `--move` and watches never take a file that is open or mapped for writing. They check that with a kernel *lease*, which the file's owner and the packaged
  service can get on ext4, XFS, Btrfs, ZFS, F2FS, UBIFS, JFFS2, FAT, exFAT, tmpfs and ramfs. Elsewhere, as on NFS, `--move` needs `--assume-finished`,
  and a watch needs another mode than `"close"`.
