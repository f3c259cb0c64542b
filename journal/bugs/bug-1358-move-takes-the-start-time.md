# Bug 1358: a move of the configuration's directory took the node's start time

**Found.** By the developer of `send`, a model, through an existing test. It was a regression of the fix of bug 1033, and is in no release.

**Cause.** The new file beside the binding was not among the node's protected files.

**Fix.** It is listed there. **Cost.** None.

**Test.** `test_move_of_the_parent_directory_takes_only_ordinary_files`.
