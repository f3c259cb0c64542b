# Assumptions about Linux, SQLite, OpenSSL and S3

The simulated disk and the mock S3 server share their authors' understanding, so tests cannot find a misreading. Each
assumption below was compared with a source: Debian 12's manuals (man-pages 6.03, SQLite 3.40, OpenSSL 3.0), the S3 API
reference in botocore 1.29, AWS's online manuals, and several versions of the kernel's source. Nothing ran on AWS or on
an old kernel.

## Mismatches that were fixed

| Assumption | Source | Result |
| --- | --- | --- |
| One `UDP_SEGMENT` send may have 64 datagrams | `udp_send_skb()` and `udp_v6_send_skb()` | Older versions include the headers in the limit. At an MTU of about 1,050 or less, the first full batch would fail and turn offload off. Batches now have at most 63 |
| Any configured segment size can be an S3 part | CompleteMultipartUpload, `EntityTooSmall` | Every part but the last needs 5 MiB. The configuration now refuses less, except under emulation |
| A function that calls `__builtin_prefetch` prefetches | The object files of GCC 12 | Calls to a function with no other effect are removed. The segment hasher and the simulator's network had no prefetch instruction. Both functions are now inlined; the gain was not measured |

## Departures that were kept

| The code | Source | Why it stays |
| --- | --- | --- |
| Completes an upload with the ETags of ListParts | The S3 user guide says to keep one's own list instead | Several nodes upload parts, and a repeated part can get a new ETag. Each part is verified before its upload, and the total size is checked before and after completion |
| Aborts an upload once | AbortMultipartUpload: a part in transit can survive it | This can leak space, but cannot release a file. Use a lifecycle rule for incomplete uploads |
| Mixes `O_DIRECT` and buffered I/O on one file | open(2) advises against it | Only partial blocks and small transfers are buffered. It relies on the file system to keep both coherent |
| Trusts the result of `link()` | link(2): it can be wrong on NFS | The manual lists NFS as untested |
| Declares power-safe overwrite to SQLite | `psow.html` | It is an assumption about the disk, which SQLite considers reasonable. See [spool.md](spool.md) for the failure without it |
| Uses an unregistered exporter label | SSL_export_keying_material(3) exempts only labels that start with `EXPERIMENTAL` | The session has no other exporter, so labels cannot collide |

## Confirmed

| Area | Assumption | Source |
| --- | --- | --- |
| UDP | Segmentation fails with `EIO` without checksum offload or with IPsec, and with `EINVAL` or `EMSGSIZE`, by version, above the path MTU | `udp_send_skb()` |
| UDP | The `UDP_GRO` control message holds an `int`, and is absent for a single datagram | `udp_cmsg_recv()` |
| UDP | After a partial `sendmmsg()`, the error is lost, so the caller retries from the first unsent message | sendmmsg(2) |
| UDP | `SO_RCVBUF` reads back doubled | socket(7) |
| Files | `fdatasync()` covers the size, but a directory entry needs a sync of the directory | fsync(2) |
| Files | A writeback error reaches every descriptor that may have written the data, since Linux 4.13 | fsync(2) |
| Files | Only the `WAIT` flags of `sync_file_range()` are described as collecting errors | sync_file_range(2) |
| Files | `O_DIRECT` still needs a sync; a misaligned or unsupported use gives `EINVAL` or buffered I/O | open(2) |
| Files | `link()` never replaces a file, and `rename()` never replaces a directory that has entries | link(2), rename(2) |
| SQLite | WAL needs no shared memory if the locking mode is exclusive before the first access | `wal.html` |
| SQLite | `synchronous = FULL` syncs the log at each commit | `wal.html` |
| SQLite | A short read must be zero-filled, and a failed `xOpen` must set `pMethods` | `c3ref/io_methods.html`, `c3ref/vfs.html` |
| SQLite | Binding a null pointer binds NULL, and a blob's pointer is read before its size | `c3ref/bind_blob.html`, `c3ref/column_blob.html` |
| SQLite | Only `sqlite3_get_autocommit()` shows whether an error has rolled back the transaction | `c3ref/get_autocommit.html` |
| OpenSSL | The DTLS timer callback returns microseconds, so its maximum defers OpenSSL's own retransmission by 71 minutes | DTLS_set_timer_cb(3) |
| OpenSSL | `SSL_get_error()` needs an empty error queue before the call | SSL_get_error(3) |
| OpenSSL | With the verification flags that are set, a missing client certificate or a callback result of 0 fails the handshake | SSL_CTX_set_verify(3), SSL_CTX_set_cert_verify_callback(3) |
| OpenSSL | `EVP_PKEY_sign()` takes a digest, and only a result of 1 from `EVP_PKEY_verify()` is success | EVP_PKEY_sign(3), EVP_PKEY_verify(3) |
| OpenSSL | GCM has a 12-byte IV by default, and a null output marks associated data | EVP_EncryptInit(3) |
| S3 | `If-None-Match: *` gives 412 for an existing key, and 409, to be retried, for a concurrent operation | AWS's SDK reference |
| S3 | CompleteMultipartUpload can take minutes, and can return an error in a 200 response | CompleteMultipartUpload |
| S3 | `NoSuchUpload` can mean completed or aborted | CompleteMultipartUpload |
| S3 | Parts are numbered 1 to 10,000, a repeated part replaces the earlier one, and a page lists 1,000 | UploadPart, ListParts |
| S3 | A missing key gives 404 only with `s3:ListBucket`, which the manual requires | GetObject |

Two assumptions were not checked against a primary source: that S3's reads and lists are strongly consistent, and that
Linux marks pages clean after a failed writeback. The code is also correct if the second is false.

## Behavior in detail

These rules hold in 0.4.0. The manual has only their summary.

**Replies without a request ID.** A reply
without a request ID needs a further list request, unless it answers a write with the content's MD5 as its ETag.
