# A reachable satellite is stale or absent, and a dead one looks current

**Found by** the testers of the history and the operator's tools, both models.

**Cause.** Reports took one station, and reached only its ground nodes. A rotation revoked the ID in the last report. A report's age omitted its time in the socket.

**Fix.** Stations tell their ground nodes which ones they reach, and the lowest of those relays each message once to the others, through another station. Relaying always
would have multiplied the telemetry within its 0.1%. The signed result of a rotation keeps the satellite known. Ages count from the kernel's receive timestamp.

**Cost.** One small message for each change of a station's ground nodes. Two ground nodes that share no station cannot relay to each other.

**Test.** `tests/operations/satellite_visibility_test.cpp`.
