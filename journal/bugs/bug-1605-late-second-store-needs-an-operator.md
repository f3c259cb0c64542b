# Bug 1605: a new fleet's late second store can need an operator (open)

**Found.** By the fourth tester of the store's fixes, a model. After one SIGKILL during a new fleet's first release, or three unmounts of its first store, the
ground node did not create the second store. Its files waited on the satellite until `store adopt --create`.

**Cause.** The fix of bug 1363 requires knowledge of the other store's first chain. The crash precedes its announcement, and later chains evict it.

**Still open.** The nodes then know only later chains, as does a replaced site that has released files beside an unmounted store. That site must create nothing.
The previous rule, which accepted any known chain, creates the store in both cases, and so fails `test_releases_of_a_replaced_site_allow_no_creation_of_a_second_store`.
Its wrong listings are worse than this wait. Telling the cases apart needs more durable state. The fault now names the command.

**Cost.** None.

**Test.** `test_late_second_store_needs_no_operator_after_a_fault` is expected to fail.
