# Bug 1022: a read error that outlasted 16 attempts failed an intact transfer

**Found.** By the developer of the fix of bug 409, a model. No release has the bug.

**Cause.** 16 immediate failures on a working volume counted as a bad block, for good. They take milliseconds.

**Fix.** The errors must last 10 s.

**Cost.** A bad block fails its transfer 10 s later.

**Still open.** Longer errors fail an intact transfer. Nothing is lost, but an operator must resend it. No duration can tell a bad block
from an error that will end, because both histories are equal until then.

**Failed attempt.** The sender verified such a copy at growing intervals, and resumed it. That caused a loss (bug 1029), and was removed.

**Test.** `ReadErrorTest`. Its `IntactCopyNeedsNoOperatorAfterLongReadErrors` is expected to fail.
