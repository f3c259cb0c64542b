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
