# An ended link keeps a corrected plan refused

**Found by** the third tester of the pages and plans, a model. A row had a terminal that its node lacked. After the row's end, no amendment corrected it, and `plan show` called the plan "arriving".

**Cause.** An amendment leaves ended links in place, and a node checks their terminals too.

**Fix.** An amendment removes an ended link whose terminal exceeds those that the new plan gives its node, which also helps older nodes. `plan show` says that a complete plan is not in use.

**Cost.** About 11 bytes for each such link.

**Test.** `test_amendment_corrects_the_terminal_of_an_ended_link` and `test_refused_plan_is_not_shown_as_arriving`.
