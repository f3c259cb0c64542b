# Bug 327: two releases had one version number

**Found.** By a review, by a model: `fleet status` showed 0.2.0 for both 1357db8 and eda05ab.

**Cause.** Nothing checked the number.

**Fix.** This release is 0.3.0.

**Cost.** None.

**Test.** `test_version_differs_from_every_release`.
