# Bug 1213: an append directly after a directory's rename did not void it

**Found.** By a tester of the watches, a model. While the node was paused, a producer renamed `pass.tmp` and appended to a file in it. The file was sent
if it was then read or touched, or if it had been renamed itself before the append.

**Cause.** No event reports a write until the node lists the directory, and the fixes of bugs 1209 and 1210 accept these timestamps.

**Open.** A write and a `touch`, or a read in the same tick, leave the timestamps of a `touch` alone. Within one tick, a write and a rename leave the same ones in either order.
Making these files wait is what caused bugs 1209 and 1210 for correct producers, whereas this producer does not rename last.
`IN_MODIFY` on ignored directories would show the order where they are watched. It was not tried: their writes could overflow that queue, which strands renamed files.

**Cost.** None.

**Test.** `test_append_after_the_rename_of_a_directory_voids_it` is expected to fail.
