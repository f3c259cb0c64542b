# `--remove-after` deleted files that were never copied

- **Found by:** the tester of delivery, a model. The tester of the operator's tools, also a model, showed the variant with a reused file ID.
- **Symptom:** a file that a webhook had only announced was deleted once a later run named the store by another path. So was a new release
  under a file ID that a restored second store had lost.
- **Cause:** the proof of a copy was that `.finished` differed from the store's path string. It named neither a copy nor the content.
- **Fix:** the record of a copy ends with the SHA-256 that was copied, and a removal compares it with the present ledger record. Records of
  other content cause a new delivery under a new event ID. A record of an earlier version counts only if it ends with one of the release's
  three destination paths and not with its path in the store, or if the copy is still there and matches.
- **Remaining limit:** a record of an earlier version has no hash, so it cannot show that its file ID was reused after a restore.
- **Cost:** one ledger read for each removal.
- **Tests:** the first three of `test_delivery_safety.py`.

## Every place in `src/releases` that unlinks, overwrites or renames user data

| Place | Effect | Proof |
| --- | --- | --- |
| `remove_content` | Removes the store's file | `.finished` names the ledger's SHA-256. It follows `.published`, which follows the sync of the verified copy and its directories on the checked volume |
| `move_staged_copy`, `S3Destination::publish_copy` | Names a copy | The durable, exclusive `.copy` record. Neither replaces anything (`RENAME_NOREPLACE`, `link`, `If-None-Match`) |
| `move_staged_copy`, `DirectoryDestination::publish_copy` | Unlinks the staged name after a link | The link has succeeded, or the link count is 2. The store still has the file |
| `discard_copy` from `stage_copy`, `register_copy` and `copy_release` | Removes a staged copy | The staging failed, `.copy` names another copy, `.finished` exists, or the destination refused the copy. A new copy of a file that has left the store is discarded as if it had never started |
| `discard_copy` from `TenantDelivery::publish_copy` | Removes a staged copy | The path has the same SHA-256, and is synced |
| `prepare_repetition` | Removes a staged copy | `--again` has opened the store's file, or the ledger names other content |
| `expire_records` | Removes unselected staged copies | The delivery is finished, or the operator has given it up |
| `copy_content` of `fetch` | Replaces `DIR/TENANT/FILE_ID/NAME` | The path belongs to this release, and the new file is verified and synced |
| `rename_into_tree` | Replaces `DIR/TENANT/NAME` | The existing file has the same SHA-256 |
| Compaction | Replaces records by links to a pack | The synced pack has the same texts |

`src/tenant_access` changes only permissions and groups.
