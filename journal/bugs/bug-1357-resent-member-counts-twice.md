# Bug 1357: a resent member completed its product early

**Found.** By the third tester of the clients, a model, by reading; then reproduced on real processes. A changed member was a `conflict`, and
`fleet resend` delivered it under a new ID. `product.completed` followed while another member was still missing.

**Cause.** The copy had the product's metadata, but did not name its source, so the released version and the copy counted as two.

**Fix.** The copy of a member has `crossflow.replaces`.

**Cost.** That key counts toward the 4,096 bytes of metadata. If two different members were given one file ID by mistake, their product is now
reported as incomplete. Copies that an older satellite makes still count twice.

**Test.** `test_resent_copy_of_a_changed_member_completes_no_product`.
