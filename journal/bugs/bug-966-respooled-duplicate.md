# Bug 966: the checker reports a refusal that a respooled duplicate explains

**Found.** By `simulate-faults --seed 209991` on 9dd23436: a refusal at 7.07 s "although the spool had space".

**Cause.** The spool was right. On a slow disk, it had recorded the receipt of row 2 when the upload of its duplicate began at 3.19 s, so it
spooled the file again, as designed. The client saw the first receipt and the duplicate's acceptance in one step, at 3.21 s. The second copy
survived a kill and a power loss, and got its receipt at 7.41 s. The checker ended a duplicate at the first receipt that was not earlier than
its acceptance, which was the original's. Equal times show no order.

**Fix.** The simulator records which duplicate row has seen a receipt, and the checker uses that time. No tolerance has changed. An emulation
does not record the row, and still compares the times.

**Test.** `DuplicateThatIsAcceptedAtTheTimeOfTheFirstReceiptStaysUntilItsOwn` also requires a violation if the duplicate's own receipt precedes the
refusal, even if a repeated receipt follows it. `FailingSeedTest` runs the seed.
