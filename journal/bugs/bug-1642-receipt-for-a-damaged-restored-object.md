# Bug 1642: a restored bucket gave a receipt for a damaged object

- **Found by:** the engineer of delivery, a model, who looked for bug 1639 in the S3 store.
- **Symptom:** a restored bucket held 2 of a file's 5 bytes, or 5 other bytes. The satellite got a receipt when it asked for that file, and deleted its copy.
- **Cause:** any object under the release's key proved the publication.
- **Fix:** an object counts as absent if its size differs from the ledger record's, or if the bucket is a copy, the record is from the backup, and the object's SHA-256 differs.
  The file is then unresolved, and the satellite keeps its copy. Whether the bucket is a copy is known from the check of `origin` at each opening and audit of the store.
  `status` downloads nothing, so it counts a marked object that no query has verified as absent.
- **Cost:** none in a bucket that was never restored. In a copy, a query for a present object reads up to five more records. An object from the backup is downloaded
  once for each version and store session, which occupies a store thread and delays that receipt. The collector also verifies a file that has a leftover attempt, before it discards that attempt.
- **Failed attempt:** a version that read `origin` in each query created records in ordinary publications, which failed 7 tests of the S3 store, and downloaded the object each time.
- **Tests:** `test_restored_bucket_gives_no_receipt_for_a_damaged_object` and `test_damaged_restored_object.py`.
