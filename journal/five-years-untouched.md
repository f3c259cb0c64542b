# Admission reserves what a file needs

**Problem.** Admission compared, but did not reserve. Sixteen uploads of 100 MiB all passed the check on a 200 MiB volume. Records
with names of 1 KiB aborted a node with 512 MiB, and again at each start. It also demanded space that a rename does not need, so a
volume that its producer had filled never drained.

| Resource | Options considered | Choice |
| --- | --- | --- |
| Blocks of an upload | `fallocate`: wasted for a reflink, and impossible for a stream | Count the unwritten bytes. One of the 16 uploads is accepted, and 104 MB stay free |
| A full shared volume | Waive the margin for every file: the index then competes with content | Waive it only for a file whose original leaves the same volume, and rename even small files then |
| An overwrite on Btrfs | `NOCOW`: specific to one file system, and void after a snapshot | A reserve file of 512 KiB that is freed after `ENOSPC` and refilled at once. A local discard on a full Btrfs volume now works |
| Memory | Measure the heap: it says nothing about the peak of the next start. A lower fixed count: wrong for most machines | A third of the process's limit for open records and upload buffers, and an eighth for the history |
| Threads | A further limit | Uploads are bounded by their memory. `RLIMIT_DATA` counts stacks, so it now gets the small stacks and the connection check of `RLIMIT_AS` |

A record is charged 1,400 bytes and three times its text. That is an estimate from the sizes of the structures: one copy in the
spool, one in the sender, and the index while a start reads it.

Another user's file that is larger than the free space was stuck: no copy fits, and after a rename its owner could change it. Copying while
punching holes would destroy the original before the acceptance. The node now renames such a file. The spool's directory is private, so
the owner needs a descriptor from before the rename, and a change fails the hash check instead of being released.

A watch removes neither its producer's empty directories nor the temporary files that the producer abandons.

## Damage

- Both descriptions of a large file shared one block. Rebuilding the manifest from the content would lose the metadata, so the first
  description is now padded to a block boundary. That costs 4 KiB for each file above 32 KiB. Older entries keep their layout.
- Resending a damaged file under a new ID could release it twice. A repeated submission instead replaces the failed record. The first
  design missed that recovery prefers the record with the higher status version, which is the damaged one; a test now cuts the power at every step.

## One volume identity

`state.id` and the spool's ID answered the same question. Only the spool's ID remains. It is still recorded in two places, because
the spool and the state directory can each be a mount point. An adoption request used to wait in the state directory, and so applied
to whatever was mounted at the next start. It is now a file on the adopted volume.
