# `adopt-spool` reports a failure after a lost reply

**Found by** the tester of the command fixes, a model, by reading.

**Cause.** An adoption of the state volume runs without a journal. Its next copy met the new journal, and was refused as signed for another one.

**Fix.** The adopted state directory records the command's ID in `adoption-command`, and a later copy gets its answer from that file. It never adopts again.

**Cost.** One small file.

**Test.** `test_adoption_without_a_journal_succeeds_although_its_reply_was_lost`.
