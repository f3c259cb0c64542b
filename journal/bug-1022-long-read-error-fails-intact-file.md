# Bug 1022: a read error that outlasted 16 attempts failed an intact transfer

**Found.** By the developer of the fix of bug 409, a model. No release has the bug.

**Cause.** 16 immediate failures on a working volume counted as a bad block, for good. They take milliseconds.

**Fix.** The errors must last 10 s. No duration can tell a bad block from an error that will end, because both histories are
equal until then. So the sender also reads such a failed copy again, after 10 s and then at doubling intervals of up to a day.
If it matches its SHA-256, the transfer resumes.

**Cost.** A bad block fails its transfer 10 s later. A client that has seen `failed` can later see `acknowledged`.
After a loss of the index, which holds the reason, the transfer stays `failed`.

**Test.** `ReadErrorTest`.
