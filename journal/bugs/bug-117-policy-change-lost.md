# A confirmed policy change is lost

**Found by** the testers of the history and the guards, both models. A change vanished with its cut-off ground node, or when its operator was revoked through
another ground node.

**Cause.** Only the next change read the store's policy log. A revocation signed again only the settings that its own node had.

**Fix.** The log entry is the publication: every ground node merges the log every 5 s. The log refuses a revocation that would remove a setting, and the
client then signs again with what the node has just learned. After three refusals it publishes without the log, so that a stolen key cannot prevent its revocation.

**Cost.** Two small reads of the store every 5 s on each ground node.

**Without the store.** A revocation must not wait for the store, so it can void a setting that its node has not received. The next append then removed the setting from the log
as well, and nothing reported it. The log now keeps such a setting until its field changes, and each ground node names it in the fault `policy`.

**What remains, and why.** The tenant lacks that setting until an operator publishes it again. Take two histories: the operator signs a setting before the revocation and a
cut-off ground node logs it, or a thief signs the same bytes afterwards and that node logs them. Every node and the store end in the same state. The first history needs the
setting and the second forbids it, so only a person with a valid key can decide. A cutoff time in the revocation does not help, because the thief chooses the version.

**Test.** The policy tests of `tests/system/test_command_persistence.py`. `RevocationWithoutTheStoreKeepsASettingThatItsNodeLacks` is expected to fail.

**Second reading,** by another engineer, a model. The argument holds only without a bound on the clocks' error, which the product does not assume. With one, it has a hole: the logging ground node,
which the thief does not control, could date its entry, and the revocation could keep what was logged earlier. That was not built, because it is neither small nor safe. Satellites would have to accept a revoked
key's setting on a ground node's word, although a ground node's key may not set policy. A slow ground clock would admit the thief's settings, and older nodes would never agree on the policy.
The reading also confirmed [bug 1263](bug-1263-older-ground-node-ends-the-policy-fault.md).

**Third reading.** A dated entry closes nothing, because a node's clock may be wrong by any amount. Let the cut-off node's clock be slow by the thief's delay in the second history: it then writes the same date in both.
It exchanges no message in between, so no logical clock differs either. The two states are again equal byte for byte.
