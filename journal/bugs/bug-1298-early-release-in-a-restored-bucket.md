# An early release in a restored bucket needed an operator

**Found by.** The tester of the store's fixes, a model.

**Symptom.** A file was released in the first second after a restore, or by a node with a slow clock, and then taken. Its satellite's next query raised the fault `publication`.

**Cause.** The fix of bug 1293 recognized a record of this copy only by its times, which must follow the copy's first use.

**Fix.** The committing node also writes the copy's ID beside the record, if the times may not suffice. That ID is wrong in every later copy, so bug 1293 stays fixed.

**Cost.** One PUT for each release in a copy during a session's first minute, or until a slow clock reaches the first use. After a crash before that PUT, the operator is still asked.

**Test.** `test_release_in_a_restored_bucket_needs_no_operator_despite_a_slow_clock`.
