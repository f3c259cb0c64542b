# `releases fetch` overwrote a file whose ID differs only in case

- **Found by:** the tester of the clients, a model, on FAT.
- **Symptom:** the IDs `band-a` and `band-A` were both reported as OK, but one file remained.
- **Cause:** without `--tree`, the directory of a file ID was taken to be its own, so any file there was replaced.
- **Fix:** if that directory also exists under the opposite case, a different file is not replaced, and the fetch fails. A lock on the directory orders concurrent commands.
- **Cost:** one lookup for each file. On such a volume, remove a damaged copy before you fetch it again.
- **Test:** `test_fetch_replaces_no_file_whose_id_differs_only_in_case` and `test_fetch_waits_for_another_that_writes_an_id_of_another_case`.
