# Commands fail as superseded, or for missing contents

**Found by** the testers of the history and the operator's tools, both models.

**Cause.** A product's command counted as a change of all of its tenant's transfers. A resumed upload was compared with entries that the journal had forgotten. The end of
one upload removed the contents that another submission had just staged.

**Fix.** The journal names the product, and the action compares files with products. The removal of an entry marks the unfinished ones that it supersedes. Staged contents
stay until their submission, or for 6 to 12 hours.

**Cost.** None.

**Test.** `tests/operations/command_order_test.cpp`, and `test_only_its_own_product_supersedes_a_late_command` for the action.
