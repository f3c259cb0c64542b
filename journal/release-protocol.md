# The release protocol

**Problem.** Stateless ground nodes, any of which may crash or pause at any point, must release each file at most once, on a
directory and on S3, and never sign a receipt for a file that no tenant can get. `docs/durability.md` has the result.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| One protocol or two | A store each; one protocol over exclusive records and a few content operations | One. The same interleaving tests then cover both, and one planted defect was first caught on S3 |
| What is renamed | The file, into a new `FILE_ID/`, with `RENAME_NOREPLACE` (the design study); the attempt's whole directory | The directory. A tenant never sees an empty `FILE_ID/`, a late node cannot recreate one, and a plain `rename` never replaces a directory with entries |
| Small files | The full protocol; an attempt that only one node knows | The second, which needs no election, claim, marker, lease or decision. It is safe because such an attempt is never collected before its file ID has a ledger record. The cost is one leaked file if a node dies in that window and the source never returns |
| Two contents for one segment | Trust the markers; claim the index before writing | Claim. Otherwise a writer that dies before its marker leaves other bytes under a correct marker. It costs two small syncs a segment |
| Part ETags | Store them in the markers (built first); list the parts at completion | List. A part that two nodes upload can get two ETags, and choosing the stale marker would restart the whole file |
| The tenant's receipt | Store the satellite's batched receipt afterwards; sign the record before the commit | Sign the record, for a different purpose than a satellite accepts. It is atomic with the release and adds no write, for one signature a file |
| Following releases | A log ordered by time; polling the ledger | Polling. A log adds a write to each release and depends on clocks. The poll is linear in the ledger, so its interval grows with it |

## What the design study missed

It had commit and collection compete for one record of the attempt. That record must itself be removed some day, and a paused
node can then win it a second time. Two more checks close this: a committer confirms that the content exists *after* winning, and a
collector reads the ledger *after* winning. Without the second, a late collector deletes a released object on S3.

## The tests can fail

Each defect was planted alone, and `StoreFaultTest` caught each:

| Defect | Caught by |
| --- | --- |
| No sync of a segment | A fault at every operation |
| A second node publishes without syncing the ledger | The same |
| A second node returns the record without publishing | The same |
| No check of the content after the decision | The same |
| The tenant's directory is not synced | The same |
| An attempt is removed whatever the ledger says | The same, on S3 |
| The collector ignores the decision | A second node at every operation |
| Private attempts are collected by lease | The same |
