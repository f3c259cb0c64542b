# A restart or one bad file makes `fleet send` abandon a product

**Found by** the testers of the history and the leads, both models.

**Cause.** The command stopped at its first error, and a resumption counted the directory again, which changed the metadata of the accepted files.

**Fix.** A new product starts only if every file can be opened, and continues after an error. A resumption keeps the first count, and omits the files that changed last.

**Cost.** Each file is opened twice. The omitted files are chosen by change time, which moving a whole subdirectory does not update; bug 849 replaces that choice with a listing.

**Test.** The directory tests of `tests/system/test_interrupted_commands.py`.
