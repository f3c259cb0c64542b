# Two relaying ground nodes double an upload

**Found by** the tester of the fixes to the commands, a model. With three stations that each had two of three ground nodes, the uplink carried 2.11 times the file.

**Cause.** Since [bug 1266](bug-1266-lowest-ground-node-relays-nothing.md), two ground nodes can relay one chunk request, and each copy was answered.

**Fix.** The serving node ignores a request that it has served through another station within 1 s, among its last 256.

**Cost.** A retry through another station can be ignored for 1 s.

**Test.** `ChunkRequestWithTwoRelaysIsAnsweredOnce`.
