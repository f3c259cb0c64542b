# Bug 317: a refusal pruned the history

**Found.** By the tester of the clients, a model. A repeated `send --move --product` then declared too few files.

**Cause.** An empty spool on a full volume gave up its history for every file, even if that freed too little.

**Fix.** It prunes only if the file then fits, and keeps the records of incomplete products.

**Cost.** None.

**Test.** `SpoolVolumeTest.HistoryYieldsOnlyToAFileThatThenFitsAndKeepsIncompleteProducts`.
