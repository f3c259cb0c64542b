# A revocation reports a replaced setting as voided

**Found by** the second tester of the command fixes, a model. After an `--unordered` change and its operator's revocation, the fault `policy` named the value before that change.
It was a regression of [bug 117](bug-117-policy-change-lost.md).

**Cause.** The log still had the earlier value. The kept setting had a new version, which did not show whether its value was older or newer than that.

**Fix.** A kept setting states its original version, as its version vector's entry for the revocation signer. A revocation through the log adds no voided setting to it.

**Cost.** About 15 bytes in a kept setting. Earlier releases accept the entry.

**Test.** `test_revocation_reports_no_replaced_setting_as_voided`.
