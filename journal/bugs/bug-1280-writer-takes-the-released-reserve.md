# Another writer takes the released reserve (open)

**Found by** the third tester, a model, in the fix of bug 1277. A program retried an append to the full state volume. `rotate-key` and a later `pause` then waited, without a fault: at the first rotation with retries every 0.5 ms, and at the eighth with retries every 50 ms.

**Cause.** `VolumeSpace::run_with_reserve()` truncates the whole reserve before it repeats a write, and any program can allocate that space. By reading, the spool's status writes depend on the same reserve; that was not tested.

**Failed attempt.** A prototype released the reserve in steps that double from 4 KiB, without a sync, and repeated the write after each. The test still
failed at its first rotation, in 2 of 2 runs, as without the change. The other program can take each step. A fix must write into blocks that stay allocated, which changes how the key's copy, the command journal and the spool's index are written. The old key is not revoked while the rotation waits. Stop the other program and free some space.

**Cost.** None.

**Test.** `test_key_is_rotated_beside_a_writer_that_retries`, expected to fail. The mark is not strict, because the failure is a race.
