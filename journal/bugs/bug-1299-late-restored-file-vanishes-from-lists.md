# A file that a restore brought back late vanished from lists and bills

**Found by.** The tester of the watch and store fixes, a model.

**Symptom.** A satellite's query made a file unresolved, the restore then brought it back, and `releases deliver --remove-after` took it. `releases list` and `usage`
omitted it. On S3 that happened even after its receipt, and the fault `publication` remained until a restart.

**Cause.** The marker of bug 1296 was permanent. Without an operator's answer or a renewed proof, only the presence of the content overrode it.

**Fix.** The marker of a published file is removed before the file's removal, and on S3 also when a ground node finds the object. No receipt depends on the
marker. A receipt also ends the file's fault. Bug 1300 was the remainder.

**Cost.** One lookup for each removal, and in a restored bucket for each query that finds its object. Counted, not timed.

**Tests.** `test_late_restored_file_stays_published_after_its_delivery`, `test_late_restored_object_stays_published_after_its_removal`.
