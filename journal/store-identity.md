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

Measured cost: a backlog of 3,000 tiny files into a directory store wrote 48 entries, so at three operations an entry a file costs
at most 0.05. With eight ground nodes whose heads change every second, a satellite link carries under 100 bit/s of these messages
(`StoreWitnessTest`). The effect on throughput and on the latency of a receipt was not measured.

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

Each was tried on real processes, except where a unit test is named.

| The manual said | Trial | Result |
| --- | --- | --- |
| Ground nodes must share the store | A second node on an empty mount point | Fault on that node; all files in the first store |
| Mount the store first | A missing directory; one of two stores unmounted, with the node's state lost | Fault; the other store delivers; the rest resumes after the mount |
| Leave `.crossflow/` alone | Moved it away, deleted a record, and deleted `format` on MinIO, while the node ran | Nothing is created or released again; a restored record resumes the store |
| List stores in the same order | Reversed them, and listed one of two, for `releases`; reversed them for a node and tried `store adopt --create` | Refused, with the cause |
| Keep `TENANT/` | Removed it as the operator; renamed it as a tenant | Created again with mode 0700, so the grant must be repeated; the tenant is denied |
| Neither stations nor ground nodes have state that needs a backup | Restored the store, and wiped all nodes but one, for each role | Detected in all three |
| `fetch` replaces an earlier copy | `--output` was the store itself | Every file verified and was replaced by its own copy |
| Issue from one copy of the key directory | Two copies gave two satellites ID 1 | Both delivered; the ground node reports the ID |
| A key goes to one node only | Two ground nodes with one key; a cloned satellite behind a relay | Both are reported. The relay's share is the control plane's matter |
| Keys have mode 0600 | Mode 0644 | The node refuses the key |
| An empty disk knows no revocations | Wiped all nodes after a revocation | Refused through `ca.crt`. A node that is given an older `ca.crt` still needs a neighbor |
| `verify` knows no revocations | Receipts before and after one | Accepted and refused |
| After a new CA, remove `STATE_DIRECTORY/fleet` | Kept it | `fleet_error`; files are delivered |
| A lower quota deletes nothing | Quota 0 with an open file | Accepted; the transfer is still listed |
| Tenant and domain names in a policy | Misspelled each | A note for the tenant. The domain setting silently applies to nobody |
| Check the terminals before publishing | A wrong terminal, a wrong name, a rate above the port's | Refused, refused, capped. A forced plan leaves the satellite its contacts |
| `--epoch` is second 0 | The year 2090, then a restart | The link comes up and delivers |

The trials found one more fault. With `CROSSFLOW_SOCKET`, `CROSSFLOW_STORE`, `CROSSFLOW_TENANT` or `CROSSFLOW_KEYS` set, the
variable overrode the explicit option of every two-word command, because CLI11 also applies the environment to sibling subcommands,
which share their variables. `releases fetch --tenant A` could thus copy tenant B's files. Only the selected subcommand now reads it.
