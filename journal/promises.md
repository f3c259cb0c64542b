# The promises, and what checks each

This list was made from the brief and the manual of 0.4.0, without reading the code. A plain name in the last column is a check of
[`audit_deployment.py`](audit.md), in `tests/system/audit/deployment/checks.py`. *Satellite run*, *command run*, *share run* and *delivery run* are the older audits
`audit_promises.py` and `audit_deliveries.py` ([promise-check.md](promise-check.md)), which also damage and restore the satellites' disks. "None" means that only the
feature's own tests cover it, without overlapping faults.

## The brief

| Promise | Audit |
| --- | --- |
| A receipt follows the verification and the durable storage of the file | `false_receipts`, `missing_copies`, `forgotten_releases`. No run cuts power, so syncs are unchecked |
| The satellite deletes its copy only after the receipt, a discard, or an eviction or expiry that the sender allowed | `lost_files`, `wrong_final_states`. The satellite run scans each killed node's disk. Expiry: none |
| A crash of the sender loses no unacknowledged file | `lost_files`, `stalled_files` |
| No corrupt or partial file is released | `wrong_contents`: every listing, event, fetch, delivery and publication |
| A file ID is released at most once | `repeated_releases`: a tenant takes each publication at once, and used IDs are offered again with other contents |
| A backlogged tenant gets 80% of its share over 60 s | The share run, without faults. `simulate` and `emulate` check it under churn |
| A full spool refuses or delays, and drops nothing | `lost_files`, `wrong_contents` (a refused file is never released), with small spools and a quota |
| Churn, hidden bottlenecks and 200 GB flows do not collapse goodput or fairness | None: these need the full-size runs and the simulator |

## Sending

| Promise | Audit |
| --- | --- |
| A success, status 200 or 201, or the removal by `--move` means that the spool has the file | `lost_files` |
| `send --wait` succeeds only with the receipt | `false_receipts` |
| A repeated file ID or product releases nothing twice, and other contents are a conflict | `repeated_releases`, `wrong_final_states` |
| `cancelled` and `evicted` are final, and have a cause. No transfer fails without damage | `wrong_final_states` |
| A watch sends each finished file once | `lost_files`, `repeated_releases`, in the mode `rename`. The satellite run has `close`. Markers, checksums, sidecars: none |
| An incomplete body stores nothing. A pause is durable | The satellite run |
| A changing or open file, a failed `--exec` and a protected path are not sent | None |
| `/v1/events` omits no final state without `has_gap`. `status` gives the wait reason | None. The states that they report are checked |

## Receiving

| Promise | Audit |
| --- | --- |
| The log lists a release before its receipt, and a cursor repeats one only after a restore | `wrong_cursors`, for `releases list` and for `releases serve` |
| A tenant sees only its own releases | `wrong_cursors`. Permissions of files and sockets, and the exported log: none |
| `/v1/releases/ID` and `releases status` agree with the receipts | `wrong_answers`. Estimates and filters: none |
| `fetch` copies only verified files, and `verify` passes for an intact store | `wrong_contents`, `failed_reads`. Damaged files: none |
| `deliver` shows each file whole and once, in a directory or a bucket, and `--remove-after` removes only copied files | `wrong_contents`, `missing_copies`, `repeated_copies` |
| Only a rollback of the catalog or a crash during an upload to a bucket needs `--abandon` or `--again` | `needless_interventions` |
| Each delivery has a signed event, repeated with one ID. `product.completed` follows its members. `file.cancelled` is true | `wrong_webhooks`. `Retry-After`, `product.incomplete` and the arrival of `file.lost`: none |
| A broken destination delays no other tenant | The delivery run |
| `usage` has the released files and bytes | `wrong_usage`. Latencies and entitlements: none |

## The catalog and the stores

| Promise | Audit |
| --- | --- |
| While the catalog or the stores are down, nothing is lost, and the nodes resume by themselves | All of the above, and `timeouts` |
| After a failover, nodes and deliveries find the new primary. A former primary releases nothing more | `timeouts`, `repeated_releases`. The record has the time to the next receipt |
| A restored or lost catalog costs no release or confirmed command, and only the last second's deliveries | `forgotten_releases`, `lost_commands`, `repeated_copies`. The policy: none |
| Stores are added and retired under load, and a retired one is no longer needed | `timeouts`, `missing_copies`: the audit destroys each retired store |
| With two copies, the loss of a store costs no file, also together with the catalog, and the count is restored | `wrong_losses`, `missing_copies`, `failed_reads`, `timeouts` |
| With one copy, `store lost` lists what the store took, and warns of what is unknown | `wrong_losses`, `missing_copies`, `unreported_gaps` |
| No node uses an empty mount point | `missing_copies`, `repeated_releases` |
| A restored store is refused until its adoption, and costs only its later files with one copy | `wrong_losses`, `missing_copies`, `repeated_releases`, for a directory. A bucket: none |
| Data of earlier versions migrates whole, and nodes upgrade one by one | None |

## Operations

| Promise | Audit |
| --- | --- |
| A confirmed command survives any ground node, and has one result | `lost_commands`, for `send`, `priority`, `cancel` and `discard`. The command run checks that an upload takes effect once |
| After a confirmed `fleet cancel`, the ID is never released, unless the command says that it was | `wrong_ledger_outcomes`. Products: none |
| `fleet transfers` has each open file that was accepted by its `complete_time` | `unlisted_acceptances` |
| A failing part does not end its node, a fault clears after its repair, and exit codes and statuses are the documented ones | `undocumented_results`, `timeouts` |
| Settings, rollouts and software roll back. Telemetry takes 0.1% of a link. Policies and plans reach every node | None |
| Encryption, revocation, and the rotation of keys and of the CA | None |
