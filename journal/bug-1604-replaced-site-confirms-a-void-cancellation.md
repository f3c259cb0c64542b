# Bug 1604: a replaced site confirmed a cancellation in the wrong store

**Found.** By the fourth tester of the store's fixes, a model. A ground node and its station had lost their state, and both stores were unmounted at the start.
The node created the second store in its mount point and confirmed `fleet cancel` there. After the mount and an adoption, the files were released.

**Cause.** The creation cannot consult an unreadable store, and any link then counted as knowledge of the fleet.

**Fix.** An operator's cancellation in a store without a history repeats the creation's check. It waits if another store has an older first chain that the node does not know.

**Cost.** With several stores, a list per cancellation, and one in each other store while this one has no history. A new fleet's late second store
can delay a cancellation until its first release, if the nodes have forgotten the first store's first chain.

**Still open.** Once a satellite without state has released a file into the wrong store, the stores and the nodes are as in a new fleet with a late second store
and a forgotten first chain. That fleet's cancellations must succeed.

**Test.** `test_replaced_site_confirms_no_cancellation_in_a_mount_point`. Its case `own_releases` is expected to fail.
