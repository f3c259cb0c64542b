# Bug 610: the documents contradicted each other

**Found.** By the model that listed the promises, in 12 places.

**Cause.** Facts stood on several pages, and a change updated one of them.

**Fix.** The less exact statement of each pair now agrees with the code, or links to the other. No behavior changed.

**Cost.** None.

**Test.** Prose has none. `test_every_known_issue_names_an_existing_test` keeps the README's list tied to the tests.
