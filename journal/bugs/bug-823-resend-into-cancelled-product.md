# Bug 823: a resent file stayed in its cancelled product

**Found.** By a tester of the operator's tools, a model. The resend succeeded, and its copy became a `conflict` too.

**Cause.** The copy had all the metadata of the original, including its product.

**Fix.** If the conflict was a cancellation, the copy belongs to no product. The satellite cannot tell whether the file
ID or the product was cancelled.

**Cost.** Such a copy does not complete a product. If a lost index has taken the reason, a second resend is needed.

**Test.** `test_resend_releases_a_file_of_a_cancelled_product`.
