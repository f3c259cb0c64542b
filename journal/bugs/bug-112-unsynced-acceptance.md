# Bug 112: no evidence of an acceptance was synced

**Found.** By fault seeds 8631, 101553, 104998, 123037 and 124183, which the tester of the seeds, a model, repeated on
ext4 and XFS. After a power loss and one damaged sector or missing file, the start deleted the intact rest without a
report.

**Cause.** The content and its entry were synced. The commit marker, the rename from `.partial` and the index record
were not, and only these tell damage from an interrupted upload.

**Fix.** All three are synced before the answer, the index record last. If one fails, the file stays and is sent, but
the client gets 503, and a repetition succeeds only after they have been written again. A rollback was rejected: a moved
original is already gone, and a partial rollback reports the loss of a file that was refused. The first version released
the charge of such a file twice, and then exposed bug 821.
It also passed such a file to the sender only during a fault, which seeds 100041, 101133 and 101634 found.

**Cost.** A small file takes three syncs instead of one, which concurrent files share. A large file takes six instead of
three.

**Test.** `SpoolConfirmationTest.PowerLossAndAnyTwoMissingFilesLeaveAReportAndTheContent`,
`PowerLossAndAZeroedSectorKeepTheTransfer` and `FileWithoutADurableIndexRecordIsKeptButNotConfirmed`. The five seeds
pass, but the added syncs also change their random draws.

## Where the spool unlinks, overwrites or renames user data

| Function | Action | Proof |
| --- | --- | --- |
| `free_contents`, for a final state | Unlinks the content, erases the entry | A signed outcome and its synced index record or marker. Unless the outcome is a release, also the client's cancellation |
| `free_contents`, for a discard | Unlinks or erases the content | The request, synced in the entry and the index |
| `free_contents`, for a replacement | Deletes a `failed` copy | A synced copy with the same manifest hash |
| `PackStore::erase_entries` | Erases a gap, or unlinks a pack | The pack was scanned or written by this process, and no live entry remains there |
| `PackStore::write_entries`, after an error | Truncates or unlinks the pack | This call wrote those bytes, and its clients get the error |
| `PackStore::write_statuses` | Overwrites both status slots | A higher version. No slot spans two sectors |
| `PackStore::rewrite_entry`, `Recovery::rewrite_entries` | Overwrite an entry | The same bytes, or the copy with the intact checksum |
| `rename_pack`, `close_growing_packs` | Rename a pack | A start accepts either name, and never renames over another version |
| `Recovery::restore_entries` | Overwrites the start of a pack with a restored version, and unlinks that | Offsets are never reused, intact entries stay, and the write is synced first |
| `~UploadWriter` | Unlinks `NUMBER.partial` | This writer created it, and stored no record |
| `move_content` | Renames a partial file or an original into the spool | Its content and entry are synced, and the name is new |
| `erase_obsolete_entries`, `classify_name` | Delete a final, discarded or redundant copy | A record with an intact checksum that was synced again, or another synced copy with the same manifest hash that is not `failed` |
| `classify_name` | Unlinks a `.partial` file | The complete file exists, or no record names it. A confirmed file has durably lost that suffix |
| `classify_ranges` | Unlinks a pack without a live entry | Whatever is left follows the last commit marker and has no index record. A confirmed entry has both |
| `keep_range` | Erases damaged or displaced entries | A synced copy in an `.unidentified` file |
| `import_final_records`, `migrate_spool` | Unlink content and the database of 0.1.0 | Its final record in that database, and synced entries for all open files |
| `remove_unidentified_file` | Unlinks content without a record | An operator's signed command that names it |
