# The header limit does not hold

**Found by** the tester of the guards, a model. Fields that arrived one at a time on the metrics port aborted the node.

**Cause.** Beast's `header_limit` counts only the input that it has not consumed.

**Fix.** The connection feeds the parser itself and counts every byte.

**Cost.** None.

**Test.** `test_header_limit_counts_fields_that_arrive_separately` in `tests/system/test_api_limits.py`.
