# Copies kept arriving in a destination that was renamed on its NFS server

- **Found by:** the tester of the clients, a model.
- **Symptom:** a file that was sent 5 s after `mv inbox batch; mkdir inbox` landed in `batch/`, was reported as in `inbox/`, and was removed from the store.
- **Cause:** the client trusts a cached name for as long as it trusts the attributes of its parent, which is up to 60 s.
- **Fix:** each use of the destination first fetches the attributes of each ancestor, with `AT_STATX_FORCE_SYNC`.
- **Cost:** one more `statx` for each name of the path at each use, which is a round trip on NFS.
- **Test:** `test_parent_of_the_destination_is_revalidated` checks the call. The tester's case uses the kernel's NFS under User-mode Linux.
