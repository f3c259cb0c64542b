# Bug 1006: `send --product --replaces` failed with a conflict

**Found.** By a new tester of the clients, a model. The command exited with 6.

**Cause.** A member's ID derives from its product and name, so the replacement got the ID that it replaces.

**Fix.** Such a replacement derives its ID from the replaced one, so a repetition still sends it once.

**Cost.** None. A further replacement of that replacement needs `--file-id`.

**Test.** `test_replacement_of_a_product_member_gets_its_own_id`.
