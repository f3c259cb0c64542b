# Bug 1518: the recovery procedure dropped a lost file's product and name

**Found.** By the testers of the operator's tools and of the clients, models, by reading. After `send --replaces FILE_ID FILE`, the product of the lost file could not complete.

**Cause.** The procedure omitted `--product` and `--name`. `send` infers neither, because a replacement may be sent outside the product.

**Fix.** The procedure has both options.

**Cost.** None.

**Test.** `test_recovery_procedure_keeps_the_name_and_product_of_a_lost_member` runs the manual's command.
