# A credential process outlasted its timeout

**Found by.** A tester of the clients and connectors, a model.

**Symptom.** A `credential_process` that left a background child stopped all releases while that child lived.

**Cause.** The node read the pipe until its end.

**Fix.** It waits for the process, and then reads what the pipe holds.

**Cost.** The output must fit the pipe's buffer, normally 64 KiB.

**Tests.** The profile `agent` of `test_source_provides_the_identity`.
