# S3 credentials and signatures

**Problem.** Only keys in the environment worked, and temporary ones were never renewed.

| Option | Verdict |
| --- | --- |
| The AWS SDK for C++, or `aws-c-auth` | Debian 12 packages neither, and [conda-forge's build](#conda-forges-aws-c-auth) does not fit the packages |
| Only `credential_process`, with the AWS command line | Puts Python into every container. Kept for single sign-on and role chains |
| The sources on libcurl, pugixml and nlohmann/json | Chosen. Each is one to three HTTP requests |

The SDKs try the instance metadata address whenever nothing else is configured. A ground node often runs at a station's site,
where any host on the link can claim that address, and where a forgotten key would show up as a timeout. So that source needs
`AWS_EC2_METADATA_DISABLED=false`. Path style stays the default, because an operator's firewall may allow only that host name.

libcurl 7.88 signed requests until now. It sorts whole header lines, so `x-amz-server-side-encryption-aws-kms-key-id` precedes
`x-amz-server-side-encryption:`, and MinIO answers `SignatureDoesNotMatch`. The client now builds the signature from OpenSSL's HMAC.

The sources are tested against mocks on loopback, and the signature, SSE-KMS, Object Lock, virtual hosts and a renewal against MinIO.
Nothing was run against AWS, and the two fixed link-local addresses were never contacted.

## conda-forge's aws-c-auth

| Build | Result |
| --- | --- |
| `aws-c-auth` 1.0.0, with Debian's OpenSSL 3.0 | Does not link: its `libs2n` needs `EVP_MD_CTX_get_size_ex@OPENSSL_3.4.0` |
| The same with conda-forge's OpenSSL 3.6.5 | Links and initializes. It brings nine shared libraries of 10.3 MiB, and no static ones |
| With `openssl=3.0` | The solver goes back to `aws-c-auth` 0.6.25. Not built |
| `aws-crt-cpp` 0.43.6 | Needs `aws-c-auth`, and the libstdc++ of GCC 15 beside Debian's 12. Not built |

Both OpenSSL builds are `libcrypto.so.3`, so a process has only one. The package would have to carry a private copy, which would then also sign the receipts
and get none of Debian's security updates. The library could replace at most the 601 lines of profiles, sources and signatures, less an adapter for its event loop. Not adopted.

## Deadlines

| Call | Deadline |
| --- | --- |
| Any HTTP request | 5 s to connect. Then 20 s for S3, 5 s for credentials or 10 minutes for a completion, plus 1 s for each KiB that has moved |
| `credential_process` | 30 s |
| Segments, queries and commits | `StoreMonitor`: a fault after 30 s without a successful write, and an error after 5 minutes |
| Adoption, resolution, and the cancellation of a file or product | They had none, and now run under the monitor too |
| The command log, and the API's reads | Their own timeouts |
| Checks and collections | Reported as hung, but not repeated, because only one of each may run |

A system call cannot be interrupted, so in a directory a deadline only abandons its thread. While a whole store hangs, the monitor reports that and ends no call,
because each retry would occupy another thread. The `releases` commands make their system calls without a deadline.

## Behavior in detail

- A location `s3://BUCKET[/PREFIX]` keeps a store in an existing bucket. Ground nodes need `s3:GetObject`, `PutObject`, `DeleteObject`,
  `ListBucket`, `ListBucketMultipartUploads`, `ListMultipartUploadParts` and `AbortMultipartUpload`, and open up to about 700 connections.
  Reads and lists must be strongly consistent. A lifecycle rule should abort old uploads, and must not expire anything below `.crossflow/`. A proxy must pass on `Last-Modified`, which identifies a restored store, and `ETag` and `x-amz-request-id`, which tell the server's reply from the proxy's own page. A node refuses a
  server without conditional create. **A receipt is only as durable as the server's reply:**
