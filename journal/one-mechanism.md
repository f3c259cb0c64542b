# One mechanism for each job

## Problem

A design review of 1357db8 counted four routers, three replicated stores, two chunked transfers, six virtual-time drivers, six atomic writers
and eight retry schedules, and estimated that merging the first four groups would save 950 lines. A fleet of 1357db8 must upgrade node by node,
and a satellite can stay out of contact for months. So a merger that changes the wire keeps the old protocol beside the new one for at least a release.

Line counts are by `wc -l`, with headers. Those of designs that were not built are estimates.

## Routers

| Mechanism | Lines | Channel | Route |
| --- | --- | --- | --- |
| `operations_router` | 394 | Fleet | To all ground nodes, back along the recorded ports, or flooded |
| The relay of node announcements | 25 | Fleet | To all ground nodes |
| `routed_message` | 107 | Its own | To the ground node that a rendezvous hash selects, or to the station that hears a port, and back |
| `relay_usage` | 26 | Control | To one ground node and back, packed into a round's messages |

**Merged:** the router now owns the next hops, the hop limit and the process nonce, and relays the announcements. Their bytes are unchanged.

**Not merged:** the other two share with the router only the push and pop of a port, three lines each. The rest is what differs.

- Queries and receipts have their own channel so that a plan or an upload does not queue ahead of a receipt. A relay of 1357db8 parses them,
  and a station splits one request among the ground nodes. As a topic of the router they would need a second encoding, a translation on every link to an old
  neighbor, and a fifth addressing mode: about 120 more lines, and none fewer until the old encoding goes.
- Usage could travel as a topic today, because old relays forward unknown topics. But old coordinators send the old request and old ground nodes
  answer only that, so `relay_usage` stays, and each coordinator would send both. That adds about 50 lines in order to remove 26 a release later.

## Replicated state

| State | Exchange | Size | Trust | Synchronization | Storage |
| --- | --- | --- | --- | --- | --- |
| Policy | 131 | Thousands of documents | Signed | Hash, inventory, documents | One file, before the publisher's answer |
| Contact plan | 331 | Megabytes | Signed | Bitmap, pull | A slot for each chunk |
| Store checkpoints | 271 | A few heads | Unsigned | Differences, under a rate limit | One file, under a rate limit |

They already share the channel, the session events, the dispatch (`FleetAgent`), the error counter and `replace_file`. A key-value store could
replace the policy's exchange, which it would resemble, and about 70 lines of the checkpoints. The plan needs its pull in any case, and the merge functions stay.
The store would need about 200 lines, with a rate limit for each prefix and a flush ahead of a receipt, so it saves nothing even after the upgrade. Until then,
four message types and two file formats would have to be translated. **Not merged.**

## Chunked transfer

The cost of having two was real: each satellite fetched its own copy of an upload from the ground.

| Option | Assessment |
| --- | --- |
| Uploads as blobs of the plan's exchange | Not built. A chunk would cross one uplink instead of each. But stations and uninvolved relays would have to store contents, the command would need a signed hash for each chunk, and an upload to one satellite still needs the routed fetch, as does every old node. About 300 more lines |
| A relay answers from its own partial or published file | Not built. A local user may change the published file, and a relay's hung disk would stall the satellites behind it |
| A relay merges equal requests and keeps the last 4 MiB in memory, as in named-data networking | Chosen: `chunk_cache`, 127 lines, and one optional field that old nodes ignore |

A merged request still travels down, with a `server_id` that no ground node has. Old and new ground nodes then record the progress and report a withdrawal,
but send no contents. A relay could always damage the chunks that it forwards; it now also damages their copies. The signed hash refuses either.

`operations_tests --gtest_filter='FleetUploadTest.*' --gtest_output=json` sends 2 MB to 36 satellites over two uplinks of 2 Mbit/s:

| | Copies sent by the station | Time after the last submission |
| --- | --- | --- |
| Without `content_id`, as before | 5.2 when the test gave up; 36 are needed | Over 20 s; 36 copies take at least 144 s |
| With the cache | 2.25 | 10.8 s |

A satellite that starts more than 4 MiB behind its relay gets another copy, as does each one behind a gateway of 1357db8 that has no new relay on its path.

## Virtual-time drivers

`price_mesh` went with the prices. The fixtures of `link`, `control`, `transfer` and the fleet channel now derive from `VirtualTimeDriver`, which has the one
loop. Their channels stay separate, because each models what its layer stands on: lossy datagrams, retransmitted messages, reordered batches, and a rate-limited
queue. Each has 10 to 80 lines, and a common one would change the random draws on which the assertions were set. `FuzzHost` has no loop: the fuzz input drives it.

## Writers and schedules

| Left as it is | Reason |
| --- | --- |
| `write_text_file` | Writes scenarios, reports and configurations that can be generated again. It must not sync: an emulation writes one for each node at each reload |
| `partial_upload`, `transfer_export`, `directory_destination` | Each must keep its temporary file: to resume, to salvage a damaged copy, or as the evidence of a journaled delivery. `AtomicFileWriter` exists to remove it |
| The timeout of `upload_receiver` | An estimator that also decays, not a schedule |
| The hold-down of `distance_vector` | Counts round trips, whose length changes |

## A second review

A reader who had not written the code found every mechanism from `docs/architecture.md`, and compared each with the code. These remain on purpose:

| Remainder | Reason |
| --- | --- |
| `StoreSupervisor` beside `StoreMonitor` | Only the monitor judges whether a store works. The supervisor decides whether it is the fleet's store, which no probe can tell |
| `DeliveryStore::is_remote()` | The release protocol does not ask it. It selects only the job limits and the probe interval |
| `NotFound` from `complete_upload`, `list_segments` and `read_manifest` | Writes and publications return typed outcomes. In these three the code has one meaning, that the staged content is gone or incomplete, and any of their system calls can report that. A typed outcome would need a conversion after each call |
| Two records of the spool's ID | The spool and the state directory can each be a mount point ([five years](five-years-untouched.md#one-volume-identity)) |
| Format 1 in `spool_format_1` and `store_format_1.hpp` | One is flight code and the other ground code. The store is not migrated: attempts that 0.1.0 started finish under its rules, which the header's predicates select |
| *Delivery* | As a noun it means getting a file to its tenant: into the delivery store, and from there by tenant delivery. Both names are in documented commands. `delivery_rate` is congestion control's own term, and a layer still *delivers* a message to the one above |
| The directory `elections/` | It is a stored format. The code calls it a registration |

## Size

The source does not return to the 81,156 lines of 1357db8. The review's savings assumed that the old protocols could go, and the fixes since then
needed new mechanisms. Net lines in `src`, by `git log --numstat 1357db8..3aa9bd5 -- src`:

| Issue | Change | Lines |
| --- | --- | ---: |
| 21 | A confirmed command is data: the command log, cancellations in the ledger, ordered policy changes, recovery from the ground | +2,557 |
| 21 | One source of truth for releases: the release log, and tenant delivery that checks its stores | +2,144 |
| 21 | Five years untouched: reservations, record packs and the usage index | +1,521 |
| 21 | The ground computes the hash that it signs; no guess that a file is finished | +622 |
| 21 | Fault simulation of the log and of tenant delivery | +469 |
| 21 in part | Wrong or missing answers of the operations page and the report | +810 |
| 22 | The prices are deleted; solver versions, splits and merges | -3,134 |
| 23 | Congestion control and cheaper bytes | +385 |
| 24 | The chunk cache, the split of the store, shared helpers and injected baselines | +410 |
| | All smaller commits | +306 |
| | Total, to 87,246 | +6,090 |

Searches for more to remove found little:

| Search | Result |
| --- | --- |
| Functions and members that nothing reads | Four accessors, now removed. `make_fixed_credentials` and six helpers of `virtual_fleet` serve only tests |
| Runs of four identical lines | 11 pairs of places in 1,112 files |
| Reading about 22,000 lines, mostly of the client, commands, importers, emulator and scoring, for logic that exists twice | Reader decorators, paging loops and key parsers: 82 lines |
| Hand-written code that a library could replace | `JsonWriter`, the HTTP client's exchange and the TOML depth check each exist because the library was too slow, cannot pass descriptors or recurses without a limit. Three time parsers differ in what they accept, and one reads signed records |

At that yield, 0.4%, the rest of the source holds about 250 more. Only dropping features would close the gap, such as the plan importer (1,000 lines),
the baselines (570), the report (1,850) or the operations page (1,350).

## Behavior in detail

- Routing and replication have three protocols each, which released nodes speak. Each shared mechanism is in one place:
- Reliable messages over one link: `mesh/link/message_channel`.
- Routing of telemetry, commands, uploads and node announcements: `fleet/channel/operations_router`.
- Routing of queries and receipts, which go to one ground node: `mesh/forwarding/routed_message`.
- Routing of the tenants' usage, within a round's messages: `mesh/control/usage_exchange`.
- Replication to every node: `fleet/agent/fleet_agent` drives `fleet/documents/policy_exchange`, `fleet/documents/plan_exchange`, `fleet/agent/store_checkpoint_replica` and `fleet/agent/stream_key_replica`.
- Fetching an upload: `fleet/commands/upload_receiver`; a relay's `fleet/commands/chunk_cache` answers all but the first request for a chunk.
- A store's health: `transfer/ground/store_monitor`.
- A store's identity: `ground/catalog/recovery`, which `node/ground/store_supervisor` runs.
- A spool volume's identity: `satellite/spool/spool_identity`, whose ID `daemon/process/state_binding` remembers.
- Replacing a file atomically: `base/file_system/atomic_file_writer`.
- Retry schedules: `base/core/backoff`.
- Blocking work: `base/core/executor`.
- Tests of one layer in virtual time: `testbed/virtual_fleet/virtual_time_driver`.
