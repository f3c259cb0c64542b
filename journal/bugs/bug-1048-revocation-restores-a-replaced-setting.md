# After an operator's revocation, a replaced setting returns

**Found by** the second tester of the operator's tools, a model. A workstation with a fast clock had set a weight, and another operator had replaced it. After that operator's
revocation, a returning satellite restored the first weight on the whole fleet.

**Cause.** The setting that the revocation signs again took its version from the clock alone.

**Fix.** Its version is at least that of the revoked setting, up to the year 2200. Its version vector is not inherited, because a stolen key could inflate that until the revocation
exceeds the size limit.

**Cost.** If the first setting was published through another node, `policy show` lists it as overridden once it returns.

**Test.** `test_kept_setting_overrides_the_one_that_it_had_replaced`.
