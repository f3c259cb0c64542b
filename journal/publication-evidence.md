# Evidence of a publication, and marks for file IDs

## The problem

[Format 2](store-format-2.md) and the [store's identity](store-identity.md) left these gaps, which were found by reading:

1. A crash before the rename and the removal of the attempt left an intent, which counted as proof.
2. A crash after the rename, a quick tenant and cleared staging left nothing, which counted as a loss.
3. A write between the read-back and the rename was released.
4. A missing attempt of format 1 counted as published.
5. A deleted ledger record allowed a second release unless the node's index of a million recent IDs had it.

In 1, 2 and 4, the absence of a file was taken as evidence. The missing invariant is that both "published" and "lost" need a
record that exists, and that every other state goes to the operator.

## Publication

| Option | Verdict |
| --- | --- |
| Ask the operator whenever an intent has no proof and no file | Safe, but an ordinary crash with a quick tenant would need an operator, and `StoreFaultTest` rightly refuses that |
| Compare the change times of the staging directory and the intent | Every other attempt of the tenant alters them |
| `RENAME_EXCHANGE` with a prepared directory | The tenant would see that directory before the file |
| Rename from inside the ledger, and keep the whiteout as the proof | Backup tools skip device nodes, and tenants can enter their ledger |
| `RENAME_WHITEOUT` in staging, with the intent in the ledger | Chosen. The earlier claim that no second write is atomic with a rename was wrong |

I first treated "no intent and no proof" as a loss. A review showed that `cp ledger/TENANT/*` omits the hidden proofs, after which
a repeated ID was released again. A loss now needs the marker of a node that saw the file unpublished, which also removed the special case for format 1.

A lease would only delay a foreign write until after the rename. The change time detects it, and since a late duplicate of a
segment or `tenant grant` also alters it, a difference repeats the read-back and discards nothing.

## Deleted ledger records

| Option | S3 requests for each file | Verdict |
| --- | --- | --- |
| An index of the whole history | 0 | 3 GB of memory a year at a million files a day, all loaded before the first release |
| A marker after the commit, read before the next one | 2 | Simplest, but a small file would take four requests |
| A copy of the record as the commit point | 1 | Repairs the ledger, but a copy without a record is again either a crash or a deletion |
| A mark before the commit, which holds the history's heads | 1 | Chosen. The history decides the rare ambiguous case, and the heads bound the search |

In a directory, the marks of a batch are hard links to one file.

The same review found that a node kept answering from its cache of receipts after it had closed a restored store, that a status
query could publish a file without checking the store's continuity, and that the audit returned to the oldest record only
after a whole pass. All three are fixed.

## An upgrade test that seemed to hang

`test_missing_file_that_format_2_saw_unpublished_is_sent_again` kills 1357db8 while it repeats a failing rename, and then deletes the
staging. In 4 of 80 runs the kill left the intent of a repetition. An intent without a tombstone cannot show that the rename failed, so the
upgraded node rightly asked for an operator, and the test waited for its timeout. The test now sets up both states, and checks each.
