# Bug 904: a refusal that nobody had seen permitted a deletion

**Found.** By the tester of the deletion guard, a model. Two product cancellations were queued behind a resend that later failed.
The first was refused, and the second deleted the only copy.

**Cause.** A repetition after a refusal is the operator's consent, but the guard also counted a refusal that followed the repetition.

**Fix.** A refusal counts only if it ended before the deletion was signed.

**Cost.** That compared two clocks, which [bug 1042](bug-1042-clocks-decide-a-deletion.md) corrects.

**Test.** `test_refusal_permits_no_deletion_that_was_queued_before_it`.
