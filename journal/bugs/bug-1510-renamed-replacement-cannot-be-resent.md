# Bug 1510: `fleet resend` refused a replacement that an earlier version had accepted

**Found.** By the tester of the fixes of `send`, a model. The replacement had another name than its member, and was in the state `conflict`.

**Cause.** The check of bug 1211 also applied to a `resend`, which cannot change the name.

**Fix.** Only a new submission is checked.

**Cost.** None.

**Test.** `test_renamed_replacement_of_an_earlier_version_can_be_resent`.
