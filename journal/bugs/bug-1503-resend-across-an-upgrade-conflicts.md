# Bug 1503: a `resend` that was repeated after an upgrade failed

**Found.** By the tester of the watch's fixes, a model, while reading. A developer, a model, reproduced it with a copy that has an earlier version's metadata. The command exited with 6, although its copy existed.

**Cause.** The copy of a product's member now has `crossflow.replaces`, so the repetition had other metadata.

**Fix.** After a conflict with an existing copy, the command compares that copy without the key.

**Cost.** A second read of the file in that case.

**Test.** `test_resend_accepts_the_copy_that_an_earlier_version_has_made`.
