# Store identity, tenant access, and checks of keys and plans

## Problem

Three scripts showed a file ID released twice: a second ground node on an empty mount point, a restored backup, and an
expiry rule that removed ledger records. The only memory outside the store was an empty file, `store.opened`, on each ground
node. The missing invariant: whatever a receipt depends on must be remembered by someone whose disk does not fail with the store.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| The store's ID in each configuration, or in a signed fleet document | Adds a step to the first start, and cannot see a rollback, which keeps the ID |
| One counter in the store | Ground nodes contend for it on S3. After a rollback, new releases raise it past the remembered value and hide the loss |
| One counter for each node | The same hiding, and a cloned ground node corrupts it |
| Satellites return their last receipt with each query | Exact, but costs a ledger read for each satellite and contact, and tells nothing about older records |
| Signed heads | A certificate and a signature are about 500 bytes against 25 for a head, and 600 satellites would verify each. A forged head can only stop deliveries, which a stolen relay key can already do in part |
| A chain of entries for each opening of a store, whose heads all nodes merge by maximum | Chosen. A chain cannot fork, so the merge needs no coordinator and no clock |

Entries list file IDs, because a counter cannot show that one ledger record is gone. That also gives `releases verify` the names
of lost records, and gives the node an index that stops the second release itself.

## Wrong guesses

- I first wanted the oldest store to win every conflict. A mistyped prefix that points to an older store would then displace the
  real one. Now a node announces its store only after it has heard a station, and two used stores are both refused.
- I first checked the previous entry before writing the next. A swap between the two leaves the new entry in the wrong store, where
  every later check finds it. The check must follow the write.
- Retrying a failed entry after a swap would list records that only the wrong store has. A detected loss therefore ends the
  chain, and only other errors repeat the entry.
- A tenant seemed to need search permission in staging, to tell "not published yet" from "taken". Attempt IDs come from SplitMix64,
  so one ledger record predicts the next, and the tenant could replace its staged file with a symbolic link that the node
  then writes through. Tenants get no access there.

## Keys and plans

A reinstalled station has only its configuration and keys, so a revocation must travel in those. A separate CRL would be
forgotten, and the existing CA certificates lack `cRLSign`. The revocations are therefore lines in `ca.crt`.

Clones may never be neighbors, but both reach the ground nodes. Comparing the order of their messages gives false alarms after
a paused relay flushes its queue. Each announcement carries its process's uptime instead, and two lifetimes must overlap.
The same announcements give `plan publish` each node's number of terminals.

## The manual's assumptions, tried

