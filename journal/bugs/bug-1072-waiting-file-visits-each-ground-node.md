# A file that did not fit was sent to each ground node

**Found by.** The second tester of the store's fixes, a model.

**Symptom.** With three ground nodes, a file that lacked space crossed the links 4 to 5.4 times in 60 s.

**Cause.** The retries of bug 874 are failed writes, so the node announced a stall, and its station selected the next node.

**Fix.** A recent lack of space in a store that passes its probes is no stall, because all nodes share that space. It remains a fault.

**Cost.** While a file waits for space, other errors of that node's writes cause a stall only if its probe fails or its calls hang.

**Test.** `StoreHealthTest.FileThatCannotBeAllocatedIsSentOnce`.
