# Bug 1023: an export stopped at the first bad block

**Found.** By the second tester of the history, a model. `fleet export` sent 64 KiB of a 12 MiB copy with one bad block, and the
manual's next step deleted the readable rest.

**Cause.** Both exports took the first damaged read for the end of a truncated file.

**Fix.** They share one reader. It bisects a failed read, returns zeros for unreadable bytes, and ends only where the file does.

**Cost.** Each bad block takes about 64 probes of the volume, each with a sync.

**Test.** `DamagedFileReaderTest`. `ExportedContentReaderTest` covers a copy that is deleted during its export (bug 104).
