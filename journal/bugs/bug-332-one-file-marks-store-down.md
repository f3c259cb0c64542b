# One file marked the store as down

**Found by.** The tester of the leads and a tester of the clients, both models.

**Symptom.** An occupied `TENANT/FILE_ID`, or a tenant's own subdirectory in a removed release, gave `store: down`.

**Cause.** Each failed publication or collection counted against the store.

**Fix.** A blocked publication is a conflict, and a failed collection only requests a probe. A subdirectory that the node may not
delete still stays in staging, and is logged.

**Cost.** None.

**Tests.** `StoreHealthTest.BlockedPublicationIsNoFailureOfTheStore` and `.EntryThatNoCollectionCanRemoveIsNoFailureOfTheStore`.
