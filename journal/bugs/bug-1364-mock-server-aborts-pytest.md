# Bug 1364: pytest aborted once with an internal error

**Found.** By the developer of the delivery, a model, once, at an expected failure whose proxy had open requests. The traceback's start was not kept.

**Probable cause.** A mock server's thread prints a traceback for a closed connection while pytest formats the failure. Both parse source code, and Debian's
Python 3.11 then raises "AST constructor recursion depth mismatch". A small script reproduced that error; ten runs of the test did not.

**Fix.** Mock servers print only the exception. **Cost.** Their errors have no traceback.

**Test.** None; the defect is in the interpreter.
