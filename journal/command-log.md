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
