# An unresolved file counted as published

**Found by.** The tester of the store's fixes, a model.

**Symptom.** A restored store refused the receipt for an absent file, but the ground's `status` said `acknowledged` once the satellite was out of contact.

**Cause.** `is_published()` accepted a proof or ledger record from any copy of the store.

**Fix.** In a copy, `status` applies the rule for receipts to an absent file. That rule would remove every file that a tenant has ever taken from lists and
bills, so the other readers omit a file only once a satellite has asked for it. The ground node then writes a marker, which is never removed, so that no crash or
race with the resolution can hide a published file. A listing with a cursor keeps an unresolved entry, because the log does not repeat it.

**Failed attempt.** The import of the log skipped marked files at first, so one that was then resolved as published was never logged.

**Cost.** Two small records for each unresolved file, and one read for each record that a reader checks. After a restore, a ground node's `status` does not
know the files that tenants took before the backup, unless their satellite reports them. Earlier versions ignore the marker.

**Tests.** `test_unresolved_or_lost_file_is_not_published`, `test_file_that_is_unresolved_during_the_import_of_the_log_is_listed_later`.
