# Bug 902: source code that names an S3 secret is refused

**Found.** By the tester of the fixes of `send`, a model: `aws_secret_access_key=os.environ["KEY"]` was refused as a private key.

**Cause.** The fix of bug 210 recognizes the assignment, whatever its value.

**Fix.** An S3 server accepts almost any string as a secret, so every value still counts, except one that is, as a whole, a
reference or a placeholder: a subscript in an argument list, `getenv("NAME")`, `${NAME}`, `secret_key,` or `REDACTED`. A reference with a
default value is refused.

**Cost.** Other expressions are still refused, and `--exec -- cat FILE` sends them.

**Test.** `test_source_code_that_names_a_secret_is_sent`, and the near misses in `test_s3_credentials_are_refused`.
