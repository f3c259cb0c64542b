# Bug 1026: a failed copy blocked its replacement on a small volume

**Found.** By the second tester of the history, a model. The original of a damaged 40 MiB file was refused on a volume of 100 MiB.

**Cause.** The damaged copy stays until its replacement is durable. Deleting it first would lose its readable bytes if the upload
then ends early or has other contents.

**Fix.** If both do not fit, `CopyRepair` compares the upload with the copy, and stores the chunks that differ in a patch file. It applies
them only once the upload has the record's SHA-256. The new record takes a hard link to the file, so a crash leaves either record with its content.
Equal chunks are written again unchanged, because the page cache can hold bytes whose earlier sync has failed.

**Limits.** The volume needs its margin, and space for the chunks that differ, twice if they are absent. A refusal can therefore come during the upload.
An upload of unknown size, a copy that the node may not write, and a volume without hard links still need space for both.

**Test.** `CopyReplacementTest`, which also fails each operation in turn, with and without a power loss.
