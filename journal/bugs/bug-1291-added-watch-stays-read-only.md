# A watch that `fleet set` added stayed read-only in the sandbox

**Found by.** The fixer of the store, a model, by reading.

**Symptom.** A moving watch whose directory was created after the service's start could not remove its files, and the node did not restart.

**Cause.** The sandbox monitor knew only the directories at the start of the process. A reload adds no watch, but the restart of `fleet set`
applies the whole configuration file in the same process.

**Fix.** The monitor also takes the added directories, once the change is confirmed. An earlier exit would roll the change back.

**Cost.** One restart if an added directory is read-only for another reason.

**Test.** `test_sandboxed_watch_that_a_change_adds_removes_its_files`.
