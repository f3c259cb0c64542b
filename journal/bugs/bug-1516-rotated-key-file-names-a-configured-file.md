# Bug 1516: `rotate-key` overwrote the configured key or certificate

**Found.** From a lead of the tester of the operator's tools, a model. With `rotated_key_file = "./keys/source.key"`, `rotate-key` never answered. With the path of the certificate, the node no longer started.

**Cause.** The configuration rejected only the very spelling of `keys.private_key`.

**Fix.** A path that names a configured key or certificate gets the suffix `.rotated`, as the second copy does. A rejection would stop a working node at its upgrade.

**Cost.** None.

**Test.** `test_rotation_keeps_a_configured_file_that_rotated_key_file_names`.
