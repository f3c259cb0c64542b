# A link on a volume that was mounted late disabled `fleet send` and uploads

**Found by** the tester of the command fixes, a model. Both failed until a restart.

**Cause.** The fix of bug 208 resolved the directories only at the node's start.

**Fix.** A path is resolved again, through trusted links, until it first leads to a directory.

**Cost.** None. Changing a link after that still needs a restart.

**Test.** `test_trusted_link_may_appear_after_the_start`.
