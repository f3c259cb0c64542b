# The release log, and tenants' own destinations

**Problem.** `releases list --follow` listed the whole ledger at each poll, S3 objects had private names, and a tenant had no event.

## The log

These options were compared by reasoning.

| Option | Verdict |
| --- | --- |
| Read the store's history | It costs no request, but names every tenant's files, so only the operator may read it |
| Keys that start with a time, listed after the cursor | A paused node or a wrong clock writes behind the cursor, and the release is never seen |
| One sequence for each tenant | All ground nodes contend for the next number |
| Derive the logs from the history in the background | Another node must finish the tail of a crashed one |
| A chain for each tenant and session, written before the history entry | Chosen. It costs one request for each batch or commit |

An entry holds whole manifests, so a reader needs one read for a batch. Its header has the running maximum of the release times,
which makes `--since` a binary search even after a clock step. The cursor has the form of a file ID's mark, with three chains for each node.

## Destinations

| Option | Verdict |
| --- | --- |
| Ground nodes upload segments directly into the tenant's bucket | No second copy. But a tenant's broken bucket then fills spools in orbit, and every ground node holds every tenant's key |
| Threads in the ground node copy after the release | Needs an election among the nodes, and a reload for each new tenant |
| One process for each tenant copies after the release | Chosen. The operating system isolates the tenants. It costs one more read and write of each byte |

A plain PUT cannot be repeated safely after a lost reply, because the tenant may have taken the object. A multipart upload is consumed
by its completion, as a staged file is by its rename, so even small files use one. That makes 12 requests a file between two buckets.
Server-side copies and parallel parts are not built, so one file moves at the rate of one connection, and 32 files move at once.
