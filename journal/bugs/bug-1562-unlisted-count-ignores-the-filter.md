# `fleet transfers --tenant` announces more transfers of other tenants

**Found by** the tester of the last fixes, a model. For a tenant without files, the listing still announced more open transfers.

**Cause.** Telemetry had only one number for the transfers that it omits, and the listing presented it as further matches.

**Fix.** A satellite that omits transfers names the tenants of its spool, if they are at most eight, and the count omits it for any other tenant. The listing says that the number
covers all tenants and states, and is an upper bound. The tenants of the summary would not do, because they lack one whose files are empty.

**Cost.** Up to eight names in a report that is already full.

**Test.** `test_status_finds_a_file_that_telemetry_has_no_room_for`.
