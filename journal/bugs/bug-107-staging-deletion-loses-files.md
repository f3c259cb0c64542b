# Deleting `staging/` gave a receipt without a file

**Found by.** The tester of the store, a model.

**Symptom.** `rm -rf .crossflow/staging` under load left an empty, acknowledged release in 3 of 3 runs. On S3, a status query
deleted the object of a commit in progress.

**Cause.** The published directory was the staged one, and `rm` unlinks through a descriptor that survives the rename. On S3, an
absent staging entry counted as proof.

**Fix.** The node publishes a new directory with a hard link, and claims the attempt by moving its staging directory beside it.
Earlier versions compete for the same directory, so a mixed fleet releases once. For S3, see bug 106. Two designs were rejected by
reasoning. A check of the link count only narrows the window. Moving the directory back to staging after a failed rename lets a
concurrent node miss it in both places and record a loss. Instead the node checks the tenant's directory before the claim.

**Cost.** Each file takes two more directories, a link, a rename and their removal. A batch takes three more group syncs, and a
single file seven more directory syncs. Throughput was not measured. A node of an earlier version reports a claimed file as
unresolved until a new one has published it.

**Tests.** `CommittedContentTest.ReceiptImpliesContentIfTheStagedFileIsUnlinkedAtAnyOperation`,
`S3StoreTest.KeepsTheObjectOfACommitWhoseAttemptRecordsAreDeleted` and
`test_descriptor_of_a_staging_directory_does_not_reach_the_release`.
