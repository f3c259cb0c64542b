# Tenant delivery under faults

Delivery trusted both of its stores, restarted copies, and kept three records for each file for good.

| Question | Chosen | Rejected |
| --- | --- | --- |
| AWS library | Our parser, with botocore's rules | Debian 12 has no C or C++ SDK. conda-forge would add a second package manager to the README's two commands; not built |
| A server ignores `If-None-Match` | Reserve paths in the process, and check again before the publication | A probe shows the tenant an object, needs `DeleteObject`, and refuses usable servers |
| No `RENAME_NOREPLACE` | Rename the staged copy, then link it | A check and a plain rename can replace the tenant's file |
| Bounded records | Delayed cursors on the log remove files and records, and report overdue products | A cursor alone repeats a copy whenever an old ground node repeats a log entry |
| `usage` | Immutable totals and samples for each day, named by one record with the cursor | Totals alone cannot drop repeated entries, and concurrent updates would be lost |
| Entitled bytes | Ground nodes integrate the reported share, and keep the largest sum of each 5 minutes | Summing grants includes repayments, and is not the share |

## What no system can avoid

After a crash during a publication, "the tenant took the file" and "the server lost the upload" leave the same state in both stores.
Either automatic answer is wrong in one case, so an operator asks. A restored store has lost its deliveries in the same way, and the
event IDs stay equal. A crash between creating an S3 upload and recording its server-chosen ID leaves an empty upload. Latency needs the
satellite's clock, since a file can be accepted without a contact.

## What the simulation found

The real-process tests passed, but the first 1,000 seeds of the delivery trial had 78 failures, and a later 5,000 had 134:

- Records that were visible but unsynced after a crash were trusted. A log reader did the same, and listed a file twice.
- One read error made the store check forget to pin the identity. A swapped store then advanced the cursor (3 of 5,000). The first
  guess, the log writer's order of syncs, was wrong.
- A queued file expired before the cursor had passed it, and then failed for good (85 of 5,000).
- Retention skipped a queued file, the clock stepped back, and the retry saw no due task (39 of 5,000). The entry now names the task.
- The backend remembered a directory that it had created in the wrong store (2 of 5,000).

## Behavior in detail

These rules hold in 0.4.0. The manual has only their summary.

**Pauses of a webhook.** All events pause for `Retry-After`
(up to an hour), for 5 s after 429, 502 or 504, for an hour after 410, and for up to a minute if two different events in a row get no
answer. An event that has started a pause is repeated after those that the pause held back. A run without `--follow` waits 30 s at most
for pauses.
