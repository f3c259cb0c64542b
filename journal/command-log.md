# Commands as data

A command existed on one ground node, two ground nodes had no common order, and a crash could publish an upload twice.

| Option | Result |
| --- | --- |
| Replicate through the stations | Not built. It needs a new wire protocol, and without a quorum it cannot order commands across a partition |
| A log in the delivery store | Chosen. The store is durable and has an exclusive create, and satellites of 1357db8 need no change |

The operator signs a sequence number above that of every confirmed command. The cost: while the store is down, commands that
overwrite state are refused. A withdrawal cannot recall a copy that has left; no protocol over a lossy link can.

An upload's journal entry records its commit before the rename, so a missing partial file proves the publication.

The first version did not sync the directory of an upload's blocks, and let a restarted ground node queue a new command ahead of
the log's. The seeded trial and the power-loss test exposed these. In 4 of 300 seeds, a withdrawn command had run and its reply was lost; the ground now asks for such outcomes.

The mergers of the routers, the replicated stores and the blob fetches were not attempted.

## Cancelling a product

The ground does not know the file IDs of a product on a satellite that is cut off.

| Option | Result |
| --- | --- |
| Cancel the IDs that telemetry lists | Not built. A report lists at most 150 transfers |
| A record for the product, which each commit reads first | A node that pauses after that read releases its file after the confirmation |
| The same, and each commit announces its file before the read | Chosen. The cancellation competes in the ledger for each announced ID |

A product's file costs one empty record and its removal, without a sync, and each batch one read for each product. Other files cost nothing.

A cancellation used to count as confirmed once its satellite had answered or it had expired, even if every ledger write had failed.
The log now stores that the ledger is undecided, so any ground node continues the write.

## Replay after a restore

A challenge was rejected at first, because it seemed to need a round trip for each command. But every message of a satellite already
carries a random number for its current start, and the ground sends a command only along the route of such a message. The ground node
signs that number with the command's ID. That costs a signature and a certificate, about 480 bytes, in each copy. A satellite of 1357db8
ignores them as unknown fields.

## Policy changes

A second log with the same code orders the policy changes. Each entry is the whole policy, so only the last one is kept. A claim for
each replaced value was rejected: it is not atomic for a command that sets several fields, and it could never be collected.

## Behavior in detail

These rules hold in 0.4.0. The manual has only their summary.

**Rules of commands.**

- **Order.** The log gives each command a sequence number, which the operator signs, so an older command never overrides a newer
  one. Later commands do not wait for the end of a `send`, `upload` or recovery copy, except [a deletion of what is being copied](../docs/recovery.md#a-transfer-is-conflict-or-failed).
  `logs` and `adopt-spool` wait for nothing, and a cancellation that the satellite defers delays only the commands that use the spool.
  A deletion that waits for a copy delays none.
- **Once.** A satellite records each command in a journal before it starts, and answers a repetition with the recorded result. None
  runs again after the loss of a disk, and no relay can replay one after a restore. If a restore of the satellite removes the record of a command
  whose reply was also lost, the command runs again, but an upload that the sending ground node has seen start fails with exit code 6. If a crash interrupts a `priority`, `pause` or `resume`
  and the transfer changes afterwards, that change stays, and the command fails with exit code 6.
- **Directories.** `send` starts a product only if it can open every file, and then continues after an error. After a restart, or if you repeat it with
  its `--file-id`, it completes the product with the files of the first attempt, which the state directory lists, and names the others as omitted.
- **Restores.** A restored or rebuilt catalog [regains its commands](../docs/catalog.md#back-up-and-restore) from the stores.
- **Withdrawal.** `fleet withdraw` and expiry stop the sending, but cannot recall a copy that has left. If that copy runs, the
  state becomes `succeeded`. A `cancel` or `discard` cannot be withdrawn. A ground node whose clock is over a minute ahead of most
  stations and ground nodes uses their time for the expiry. If no other clock confirms an expiry, the command is not sent, but stays
  `waiting` until that ground node has known it for its whole lifetime.
- **Cancellation.** A `cancel` or `discard` is confirmed only once the ledger has it. The file ID is then never released, even if the
  command fails or expires, unless the command reports that it already was. With `--product`, no further file of that product ID is released.
  It is confirmed only once each file of the product that is already committed has been published or cancelled.
- **While the catalog or every store is down or full,** `set`, `upload`, `priority`, `pause`, `resume` and `rotate-key` are
  refused with the exit code 4, and the others are sent unconfirmed. If the catalog fails during the submission, the exit code is 4 too, and
  `fleet commands` later shows whether it has recorded the command. Confirmed commands that can be withdrawn wait for the catalog.

**Deletions that depend on a copy.** You can queue the `fleet` commands of steps 2 and 3 together. A `fleet cancel`, `discard` or `remove-unidentified` waits for the latest `resend`, `export` or
`send-unidentified` of the same content. Unless that succeeds, the deletion fails with exit code 6, and you must issue it again to delete the content
without a copy. A deletion of such content also fails if you issue it through a ground node that is older than 0.3.0. So does one that you issue while the catalog is down, unless the conflict is only that the ground has cancelled the file.
If no upgraded ground node sends the deletion within about 5 s of an older one, it fails too.
The ledger cancels the file ID in every case, so step 1 is no longer possible.

Name the file in step 3, because a resent copy belongs to its source's product, unless the ground had cancelled the source. A deletion with `--product` depends on all
such commands of the tenant on that satellite, whatever their age. If one of them has failed or put its copy into the product, the deletion fails once, and you can make another copy.

- Otherwise, `crossflow fleet resend TENANT/FILE_ID` sends the spool's copy under a new file ID, provided that it still has its SHA-256.
   If the ground had cancelled the file or its product, the copy belongs to no product.
   If it is damaged, `crossflow fleet export` sends the readable bytes as `FILE_ID.partial`, with zeros for bad blocks. Its result counts those zeros and any missing bytes. A local export writes the copy,
   or exits with 1 and leaves those bytes in `recovered.partial`:
   ```sh
   crossflow export TENANT/FILE_ID --output recovered
   ```
- You can queue the `fleet` commands of steps 2 and 3 together. A deletion waits for the latest `resend`, `export` or `send-unidentified` of the same content.
  Unless that succeeds, the deletion fails once with exit code 6; issue it again to delete the content without a copy. It can also fail while the catalog is down.
  The ledger cancels the file ID in every case, so step 1 is no longer possible.
- Name the file in step 3, not its product, to which the resent copy belongs too. A deletion with `--product` fails once if any copy command of the tenant on that satellite
  has failed or put its copy into the product.
- The log keeps each `resend`, `export` and `send-unidentified` on which a later deletion can depend: one that has not succeeded, a `resend` whose copy may be
  in a product, and later ones for the same file. After 10,000 of them, a further one exits with 3. To start a new log:
- `crossflow fleet list-watched NODE` counts the entries that a watch has not taken, and lists 20 of each kind with the reason. If the producer
  will write no marker, state that the file is finished with `crossflow fleet send-watched NODE PATH`. That
  covers the waiting files at or below `PATH` that have not changed since you signed the command. If the satellite's clock is fast, a file must be older by that much,
  unless the watch had already seen it.
- `crossflow fleet status NODE` shows the cause. The node keeps relaying, and deletes nothing. To *adopt* is to
  continue with the volumes that are there now: run `crossflow fleet adopt-spool NODE`, or `crossflow spool adopt --config FILE` on the satellite.
  If the node is stopped, start it before the next reboot. The request can expire at a reboot, and expires if the node starts on another volume.
