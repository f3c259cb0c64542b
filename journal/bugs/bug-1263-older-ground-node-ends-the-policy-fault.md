# An older ground node ends the fault `policy`

**Found by** the second tester of the command fixes, a model, by reading. After any `policy set` through an older ground node, nothing named the settings that a revocation had voided.

**Cause.** Each entry of the policy log replaces the previous one, and an older node omits the voided settings.

**Fix.** An upgraded node compares each entry with the last one that it read. It keeps the voided settings whose field no operator has changed in between, and logs them again.

It keeps that entry in `policy-log.1` of its state directory, so the comparison also works after a restart.

**Cost.** One more entry for each such change, and one local write on each ground node for each entry.

**What remains, and why.** If no upgraded node has a copy of the entry, the older one removes the only record. The store and all nodes then have the same bytes as if the setting had never been made, apart
from the entry's number, which names no setting. That history must raise no fault.

**Test.** `test_voided_setting_outlasts_a_change_through_an_earlier_release`, whose case with a new state directory is expected to fail.
