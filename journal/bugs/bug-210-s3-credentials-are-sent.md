# S3 credentials in the standard format are sent

**Found by** the tester of the guards, a model. `.aws/credentials` was released to the tenant.

**Cause.** Only a line that started with exactly `AWS_SECRET_ACCESS_KEY=` counted.

**Fix.** The check ignores case, spaces and `export`, and knows the JSON of a credential process.

**Cost.** A small source file with a line that starts with such an assignment is refused too.

**Test.** `test_s3_credentials_are_refused` in `tests/system/test_send_integrity.py`.
