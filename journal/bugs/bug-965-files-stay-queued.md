# Bug 965: a satellite's files stay queued after the faults end

**Found.** By `simulate-faults --seed 421116`, one of 60,000 seeds on 6ea6233. Files of `sat-2` have sent nothing 120 s after the last fault.

**Cause.** An operator deleted the store's `identity/`, and put it back 3.5 s later. In between, a ground node with an empty disk found a
ledger without an identity, took it for a store of version 0.1.0, and gave it a new identity. After the repair, it refused the right store
until an adoption.

**Fix.** A store with a history has had an identity, so a node reports that it has disappeared, and waits.

**Cost.** One more listing when a node opens a store.

**Test.** `GuardedStoreTest.NodeWithoutMemoryWaitsForADeletedIdentity` failed before the fix. The seed passes.
