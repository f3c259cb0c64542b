# Bug 1642: a restored bucket gave a receipt for a damaged object (partly open)

- **Found by:** the engineer of delivery, a model, who looked for bug 1639 in the S3 store.
- **Symptom:** a restored bucket held 2 of a file's 5 bytes. The satellite got a receipt when it asked for that file.
- **Cause:** any object under the release's key proved the publication.
- **Fix:** an object whose size differs from the ledger record's counts as absent. In a restored bucket the file is then unresolved, and the satellite keeps its copy.
- **Cost:** none, because the reply to the existing `HEAD` has the size.
- **Open:** an object of the right size with damaged content still gets a receipt.
- **Attempt, built and dropped:** download and hash each object whose record precedes the restore. It passed the test, but downloads the object for each query,
  and reads or creates the `origin` records in ordinary publications, which failed existing tests of the S3 store. A version that avoids both was not built.
- **Test:** `test_restored_bucket_gives_no_receipt_for_a_damaged_object`. Its case of the right size is expected to fail.
