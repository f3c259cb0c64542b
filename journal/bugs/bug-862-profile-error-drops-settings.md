# An unreadable AWS profile was ignored

**Found by.** A tester of the clients and connectors, a model.

**Symptom.** With keys in the environment, files were acknowledged without the profile's `object_lock`.

**Cause.** An error became an empty profile.

**Fix.** It is an error.

**Cost.** An `AWS_PROFILE` that names no profile is refused even with keys in the environment.

**Tests.** `test_unusable_source_is_named`.
