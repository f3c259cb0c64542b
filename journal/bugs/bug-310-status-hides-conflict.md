# `status` on a ground node hides a known conflict

**Found by** the tester of the history, a model. After the contact, the transfer was `acknowledged`, and `fleet resend` chose the other satellite.

**Cause.** The ledger's record replaced every older report of the file ID.

**Fix.** It replaces only the report of the copy that it ends: not another satellite's, and not a conflict.

**Cost.** None.

**Test.** `test_status_keeps_a_conflict_after_the_contact`.
