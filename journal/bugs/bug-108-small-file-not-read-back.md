# A small file was not read back from a server without checksums

**Found by.** The tester of the store, a model.

**Symptom.** One flipped bit in the upload of a file of one segment was released and acknowledged.

**Cause.** Only the multipart path looked at the checksum in the reply.

**Fix.** The node reads the object back unless the reply has its SHA-256.

**Cost.** One GET for each small file on such a server.

**Tests.** `S3StoreTest.SmallFileIsReadBackFromAStoreWithoutChecksums`.
