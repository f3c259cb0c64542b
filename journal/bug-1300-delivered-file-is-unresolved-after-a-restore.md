# After a restore, a delivered file is unresolved at its satellite's next query (open)

**Found by.** The developer who fixed bug 1299, a model.

**Symptom.** A restored file is delivered and removed before a ground node has confirmed it. Its satellite's next query raises the fault `publication`, and
lists and `usage` omit the file until `store resolve --as published`. The satellite keeps its copy.

**Cause.** Ground nodes do not read the records of a delivery, so the absent file looks like one that the backup lacked.

**Fix.** None, and no code was tried. The removal could record the answer `published`, but a delivery would then authorize receipts, from delivery records that
may themselves be restored. A mistake there loses data, and there was no time to test it.

**Cost.** None.

**Test.** `test_late_restored_file_stays_published_after_a_later_query`, expected to fail.
