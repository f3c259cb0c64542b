# Bug 1102: two ground nodes relay files to each other without end

**Found.** By `simulate-faults --seed 532122`, one of 40,000 seeds. Three files were unfinished 120 s after the last fault.

**Cause.** Two fixes met. With 412, a ground node that a station does not select gives up its files. With 509, a station also avoids a slow
path. When each of two stations avoided another node, each node passed the data on to the other, for five minutes.

**Failed attempt.** At first a node gave up its files only while its own store had a fault. A tester brought the cycle back with one of two
stores down, which is a fault on both nodes.

A second attempt reported the nodes that are avoided for their stores, which undid 412 behind older stations.

**Fix.** A station reports which nodes it avoids only for their paths. Any other node that it omits yields to that station's healthier nodes.
Otherwise all nodes compute the same owner.

**Cost.** One more field in the station's report.

**Test.** `GroundRelayTest.NodesThatStationsAvoidForTheirPathsAgreeOnTheOwner` failed before the fix. In its final form, it fails if a node ignores the new field.
`NodeThatIsAvoidedForItsStoreOwnsNothing` fails if a node never yields, and `SlowPathOutranksNoNodeWhileAllStoresHaveFaults` if a slow path counts as a worse store.
