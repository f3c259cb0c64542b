# Bug 902: source code that names an S3 secret is refused

**Found.** By the tester of the fixes of `send`, a model: `aws_secret_access_key=os.environ["KEY"]` was refused as a private key.

**Cause.** The fix of bug 210 recognizes the assignment, whatever its value.

**Open.** An S3 server accepts almost any string as a secret, so a filter on the value would leak some. The refusal is explicit,
its message now names S3 secrets, and `--exec -- cat FILE` sends the file. The leak was worse, so its fix stays.
`test_source_code_that_names_a_secret_is_sent` is expected to fail.
