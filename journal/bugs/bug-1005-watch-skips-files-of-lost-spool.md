# Bug 1005: a watch never sent the originals of a lost spool

**Found.** By a new tester of the clients' history, a model. After the spool's volume was replaced and adopted, three intact watched files were
neither delivered nor reported.

**Cause.** The watch's index records an acceptance, and outlives the spool. A listed file that the spool did not know counted as delivered.

**Fix.** `pending_receipts.cpp` lists each kept file until a scan finds its transfer final. One that the spool lacks after a start is submitted
again under its ID, and the ledger prevents a second release. A scan follows as soon as an unavailable spool opens. The spool's ID alone would
miss a restored spool. Treating every absent file as lost would repeat files for ever under a load that outruns the spool's history, so a file
that the same session has seen in the spool counts as delivered.

**Cost.** Two unsynced writes of 40 bytes a file. If the history has dropped a file whose receipt followed the last scan before a stop, that
file is spooled once more. Files that an earlier version has accepted are not listed.
A cancellation that the ground had not confirmed is lost with the spool, so its original is sent too.

**Test.** `test_originals_are_sent_again_after_the_loss_of_the_spool`.
