# Bug 1604: a replaced site confirms a cancellation in the wrong store (open)

**Found.** By the fourth tester of the store's fixes, a model. A ground node and its station had lost their state, and both stores were unmounted at the start.
The node created the second store in its mount point and confirmed `fleet cancel` there. After the mount and an adoption, the files were released.

**Cause.** The creation cannot consult an unreadable store, and any link then counted as knowledge of the fleet.

**Failed attempt.** An operator's cancellation in a store without a history repeated the creation's check, which passed two of the test's three cases.
A tester, a model, then found two regressions. In plain use, after four restarts of a ground node, a second store without releases confirmed no
cancellation. And one store's outage kept a product's cancellation from the other. The change is undone, because those cases are far more common.

**Why no check suffices.** Once a satellite without state has released a file into the wrong store, the stores and the nodes are as in a new fleet with a late
second store and a forgotten first chain. That fleet's cancellations must succeed.

**Cost.** None.

**Test.** `test_replaced_site_confirms_no_cancellation_in_a_mount_point`, expected to fail.
