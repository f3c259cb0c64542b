# Bug 1531: status changes on a full volume use the index space of discards and receipts

**Found.** By the fourth tester of the record, a model. After 5,400 priority changes on a full volume, `cancel --discard` failed on every
try. Beside a program that kept taking blocks and inodes, no receipt could be recorded either.

**Cause.** The index allocates space for each open file's final record, but any status change could be appended to that space.

**Fix.** A change that keeps a file's state, and so can be repeated without limit, first allocates its own space, or is refused.
A pause also allocates the space of its resumption. The first version of the fix did not, and a tester, a model, saw `resume` refused on a full volume.

**Cost.** On a full volume, a pause or a priority change is refused sooner, with status 507. A full copy-on-write volume refuses it
as soon as the reserve file cannot cover the final records.

**Test.** `IndexReservationTest.RepeatedChangesLeaveTheSpaceToResumeDiscardAndAcknowledge`.
