# A full store had no fault

**Found by.** The tester of the store, a model.

**Symptom.** `store show` printed a healthy store after 50 s of ENOSPC.

**Cause.** Only calls that hang, and the audit, which just reads, could raise the fault.

**Fix.** 30 s of failed probes or allocations without a successful write are a fault, with the last error.

**Cost.** None.

**Tests.** `test_full_store_has_a_fault_until_space_is_free`.
