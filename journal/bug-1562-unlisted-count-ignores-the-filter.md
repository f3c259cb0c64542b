# `fleet transfers --tenant` announces more transfers of other tenants

**Found by** the tester of the last fixes, a model. For a tenant without files, the listing still announced more open transfers.

**Cause.** Telemetry has only one number for the transfers that it omits, so no filter but `--node` can apply to it. The sentence presented it as further matches.

**Fix.** The listing and the API description say what the number counts, and that it is an upper bound for further matches. Omitting the satellites that report no bytes of the tenant was rejected:
the listing would then look complete although it lacked that tenant's empty files.

**Cost.** None.

**Test.** `test_status_finds_a_file_that_telemetry_has_no_room_for`.
