# An older ground node ends the fault `policy`

**Found by** the second tester of the command fixes, a model, by reading. After any `policy set` through an older ground node, nothing named the settings that a revocation had voided.

**Cause.** Each entry of the policy log replaces the previous one, and an older node omits the voided settings.

**Fix.** An upgraded node compares each entry with the last one that it read. It keeps the voided settings whose field no operator has changed in between, and logs them again.

**Cost.** One more entry for each such change.

**What remains.** If no upgraded node runs, the older one removes the only record. A separate record would still lack the settings that were voided in that time.

**Test.** `test_voided_setting_outlasts_a_change_through_an_earlier_release`, whose case without a running node is expected to fail.
