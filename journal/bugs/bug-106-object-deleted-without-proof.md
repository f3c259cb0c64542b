# An S3 object was deleted although its ledger record was on its way

**Found by.** The tester of the store, a model.

**Symptom.** A gateway closed the connection after a ledger PUT, and refused the repetition that libcurl made by itself. The node
deleted the object, the first PUT took effect, and the file was acknowledged.

**Cause.** An error other than a timeout, together with an absent record, counted as proof that the ledger would never name the
attempt.

**Fix.** The client counts libcurl's repetitions of a write, but no deletion depends on that. Without another final outcome in the
ledger, an attempt is only aborted. These are all operations on user data:

| Backend | Operation | Proof |
| --- | --- | --- |
| Both | `discard_attempt` | The ledger has a final outcome with another attempt, or this process never proposed its private attempt |
| Both | `remove_release` | The tenant's own request, or the durable record of a delivered copy |
| S3 | `abort_attempt` and `start_upload` abort multipart uploads | None needed: a commit requires the completed object, which stays |
| S3 | A part is uploaded again | The commit compares each part with the manifest |
| Directory | `abort_attempt` removes a staging directory | None needed: a receipt requires the later claim and rename, which then fail |
| Directory | A segment overwrites its range | Its exclusive claim has the same hash, and the commit reads it back |
| Directory | The upload is renamed to the file's name | It stays inside its attempt |
| Directory | The staging directory moves into a workspace | The synced ledger record, intent and second link |
| Directory | The staged name is unlinked | The synced second link and claim |
| Directory | The release is renamed to the tenant | The claim, and an unchanged file since its read-back. It replaces only an empty directory |
| Directory | A directory is renamed to `-damaged` | A failed read-back. The source still has the file |
| Directory | A workspace is removed | The synced proof, another final outcome, or its creator has not claimed it |

**Cost.** After a refused ledger PUT, the object stays until its file ID has an outcome. A first version also counted repetitions
of reads, which turned a tenant's "access denied" into "unavailable".

**Tests.** `S3StoreTest.KeepsTheObjectOfALedgerWriteThatTakesEffectAfterItsRefusal`.
