# `fleet set` hides a certificate that still needs a restart

**Found by** the tester of the operator's tools, a model, by reading.

**Cause.** The restart of a change read the configuration again, which ended the fault `configuration`, but kept the old credentials.

**Fix.** If a certificate file has changed, the change also loads the credentials, and its rollback restores them.

**Cost.** `fleet set` fails while those files are invalid, or are another node's.

**Test.** `test_change_applies_a_certificate_that_was_replaced_on_disk`.
