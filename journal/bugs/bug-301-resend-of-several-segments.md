# Bug 301: a resend misread the manifest of several segments

**Found.** By the testers of the spool and of the operator's tools, both models. `fleet resend` called every intact
`conflict` copy above 8 MiB corrupt, and dropped the metadata of a `failed` one.

**Cause.** The spooled manifest ends with chaining values, which the resend hashed as a part of it. For a failed
transfer, every error then became empty metadata.

**Fix.** It uses `parse_spooled_manifest`, and continues without metadata only if the manifest is damaged or absent.

**Cost.** None.

**Test.** `test_resend_keeps_the_contents_and_metadata_of_several_segments`.
