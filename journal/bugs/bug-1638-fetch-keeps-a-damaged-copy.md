# `releases fetch` kept a damaged copy beside an ID of the opposite case

- **Found by:** the tester of the store's fixes, a model. It is a regression of the [fix of 1635](bug-1635-fetch-overwrites-an-id-of-another-case.md).
- **Symptom:** on ext4 with the IDs `b1` and `B1`, a repeated fetch exited with 6 instead of replacing a damaged copy.
- **Cause:** the check asked whether the name of the opposite case exists, not whether it is the same directory.
- **Fix:** the copy is replaced if the parent lists both names and they are different directories. On a real exfat-fuse volume, the second ID is still refused.
- **Cost:** one listing of the tenant's directory before each such replacement or refusal.
- **Test:** `test_fetch_repairs_a_copy_beside_an_id_of_another_case_on_a_case_sensitive_volume`.
