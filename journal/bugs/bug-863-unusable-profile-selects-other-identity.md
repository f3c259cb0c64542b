# An unusable AWS profile selected another identity

**Found by.** A tester of the clients and connectors, a model.

**Symptom.** With a UTF-16 file or a half-configured profile, the container's identity signed.

**Cause.** Both looked like a profile without credentials.

**Fix.** The files are read as other text files are, and a secret key or a token file without its counterpart is an error.

**Cost.** None.

**Tests.** `test_source_provides_the_identity` and `test_unusable_source_is_named`.
