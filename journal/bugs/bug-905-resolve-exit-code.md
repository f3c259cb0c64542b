# Bug 905: `store resolve` exited with the code of its last error

**Found.** By the tester of the store's fixes, a model. The manual promises the first error's code.

**Cause.** The fix of bug 873 continued after an error, and returned the last one.

**Fix.** It keeps the first code, at no cost.

**Test.** `test_resolution_exits_with_the_code_of_its_first_error`.
