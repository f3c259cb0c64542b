# A confirmed policy change is lost

**Found by** the testers of the history and the guards, both models. A change vanished with its cut-off ground node, or when its operator was revoked through
another ground node.

**Cause.** Only the next change read the store's policy log. A revocation signed again only the settings that its own node had.

**Fix.** The log entry is the publication: every ground node merges the log every 5 s. The log refuses a revocation that would remove a setting, and the
client then signs again with what the node has just learned. After three refusals it publishes without the log, so that a stolen key cannot prevent its revocation.

**Cost.** Two small reads of the store every 5 s on each ground node. A revocation during a store outage can still remove a setting that its node has not received.

**Test.** The policy tests of `tests/system/test_command_persistence.py`.
