# Bug 1517: a replacement declared a product of one file

**Found.** From a lead of the tester of the clients, a model. On a satellite that did not know the product, `send --product P --replaces ID` declared one file, so that its delivery alone could complete the product.

**Cause.** Without a known member, the count was that of the command's files.

**Fix.** Such a command needs `--metadata crossflow.product_file_count=COUNT`, and exits with 2 otherwise.

**Cost.** That option, also for a product of one file.

**Test.** `test_replacement_in_an_unknown_product_needs_the_file_count`.
