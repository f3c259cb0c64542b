# The audit of operator mistakes fails under overload

**Status.** Ended with the ledger that it concerns. The same runs on the catalog found [three other faults](../catalog-operations.md#the-audit-of-mistakes-under-overload), which are fixed.

**Symptom.** `test_promises_hold_after_mistakes` failed in one of five runs of the whole suite, with `reverted_state`; that history was not kept.
With 24 copies of its run at once on 32 cores, about a third fail, also with the nodes of a541ae8:

| Of 48 runs | 3d32157 | a541ae8 |
| --- | --- | --- |
| No violation | 33 | 32 |
| A node writes into the empty mount point | 11 | 13 |
| `repeated_release` | 1 | 2 |
| `early_acknowledgement` and `wrong_manifest` | 2 | 0 |
| `wrong_cancellation` and `wrong_manifest` | 1 | 0 |
| No result within 55 s | 0 | 1 |

Twenty further runs of a541ae8 had one `wrong_cancellation`. These counts cannot show a difference between the versions.

**Leads.**

- The mount point gets a tenant's directory. Probably the audit pauses a node between its check of the store and the `mkdir` of
  `DirectoryPublisher::prepare_tenant_directory`. Paths relative to one descriptor of the store would exclude that.
- The one `repeated_release` that was read followed `staging_deleted` and `ledger_partly_deleted` within 2 s.
- Both `early_acknowledgement` histories have one file ID with two contents, released 0.2 to 0.3 s before a restore of the store, and then acknowledged
  to one of the two satellites. Whether the product or the checker's account of the restore is wrong is unknown.
