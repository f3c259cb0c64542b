# After a restore, a delivered file was unresolved at its satellite's next query

**Found by.** The developer who fixed bug 1299, a model.

**Symptom.** A restored file was delivered and removed before a ground node had confirmed it. Its satellite's next query raised the fault `publication`, and
lists and `usage` omitted the file until `store resolve --as published`.

**Cause.** The removal destroyed the only evidence that this copy of the store had the file.

**Fix.** In a copy of the store, the removal first applies a ground node's rule: a present and intact file gets a proof that names this copy. It trusts no
delivery record, and the proof does not count after another restore.

**Cost.** For each removal, a read of `origin`, or two GETs on S3. In a copy of a directory, the removal of a restored file reads that file once. In a copy of a
bucket, that removal adds a HEAD and a permanent record. See bugs 1607 and 1608.

**Tests.** `tests/system/test_late_restored_file.py`.
