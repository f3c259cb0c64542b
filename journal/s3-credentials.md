# S3 credentials and signatures

**Problem.** Only keys in the environment worked, and temporary ones were never renewed.

| Option | Verdict |
| --- | --- |
| The AWS SDK for C++, or `aws-c-auth` | Debian 12 packages neither, and the build uses only its packages |
| Only `credential_process`, with the AWS command line | Puts Python into every container. Kept for single sign-on and role chains |
| The sources on libcurl, pugixml and nlohmann/json | Chosen. Each is one to three HTTP requests |

The SDKs try the instance metadata address whenever nothing else is configured. A ground node often runs at a station's site,
where any host on the link can claim that address, and where a forgotten key would show up as a timeout. So that source needs
`AWS_EC2_METADATA_DISABLED=false`. Path style stays the default, because an operator's firewall may allow only that host name.

libcurl 7.88 signed requests until now. It sorts whole header lines, so `x-amz-server-side-encryption-aws-kms-key-id` precedes
`x-amz-server-side-encryption:`, and MinIO answers `SignatureDoesNotMatch`. The client now builds the signature from OpenSSL's HMAC.

The sources are tested against mocks on loopback, and the signature, SSE-KMS, Object Lock, virtual hosts and a renewal against MinIO.
Nothing was run against AWS, and the two fixed link-local addresses were never contacted.
