# A ground node relayed no telemetry after one in four starts

**Found by** the tester of the command fixes, a model. Another ground node showed a reachable satellite as stale.

**Cause.** A station announced its ground nodes once, before the new session's features were known.

**Fix.** The announcement stays due for each port until it is sent there.

**Cost.** None.

**Test.** `PartialBackhaulTest.StationAnnouncesItsGroundNodesToASessionWhoseFeaturesArriveLate`.
