# Bug 1411: an original row that was spooled again caused false violations

**Found.** By the tester of the clients' records, a model, in 1 of 325 random scenarios. `simulate` exited with 1 for correct refusals. Version 0.2.0 does so too.

**Cause.** A paused satellite answered an original row just after the receipt of its duplicate, and so spooled it again. The attempt had started before
that receipt, so the checker took the receipt for the row's own.

**Fix.** If a duplicate can have caused the receipt, and the row was accepted after it, the row counts until the next receipt.

**Cost.** If the receipt was the row's own after all, the row explains refusals until a further receipt of the same file, if there is one.

**Test.** `OriginalRowThatIsAnsweredAfterItsDuplicatesReceiptIsSpooledAgain`.
