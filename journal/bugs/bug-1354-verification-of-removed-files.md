# Bug 1354: `releases verify --skip-removed` failed if all files were removed

**Found.** By the third tester of the operator's tools, a model. It exited with 5, and said that the store held no matching release.

**Cause.** Only verified files counted as matches.

**Fix.** A skipped release counts too. The note gives their number.

**Cost.** None.

**Test.** `test_verification_accepts_that_all_files_were_removed`.
