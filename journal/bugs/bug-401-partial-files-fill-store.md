# Partial files filled a store for good

**Found by.** The tester of the store, a model.

**Symptom.** Three files of 50 MB filled 100 MB. None finished, and a cancellation had no space for its records.

**Cause.** Attempts were sparse, and content could take the last block.

**Fix.** A file gets all its blocks at its start, and leaves a reserve. While the store holds an upload, a refused file is
deferred instead of failing the store, because withheld credit would stop that upload too.

**Cost.** An interrupted upload holds its whole size until its lease expires. Refused segments are sent again while one exists.
So are those of a file that does not fit although a segment would: `StoreHealthTest.FileThatCannotBeAllocatedIsSentOnce` is expected to fail.
Other programs can still take the reserve.

**Tests.** `test_files_that_fit_only_one_at_a_time_all_arrive`.
