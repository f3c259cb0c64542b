# The printed IAM policy ignored the partition and SSE-KMS

- **Found by:** the tester of the tools, a model.
- **Symptom:** GovCloud got `arn:aws`, and no policy allowed `kms:Decrypt`.
- **Cause:** the policy used neither setting.
- **Fix:** the region selects the partition. A key adds `kms:Decrypt` through S3; an alias becomes a `kms:ResourceAliases` condition,
  because it cannot name a key as a resource. No policy was tried against Amazon.
- **Cost:** none.
- **Test:** `test_printed_policy_follows_the_region_and_the_key`.
