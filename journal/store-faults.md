# Store faults that affect one file

## A permanent error before the commit

A decoded segment was retried until the store took it. One file that the store always refused, as after a tenant's quota
or a file size limit, therefore filled the backlog, and the ground node withheld credit from every tenant.
`PermanentStoreErrorTest` reproduced it. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Classify by error code | `ENOSPC`, `EACCES`, `EIO` and S3's 403 or 500 can each mean one file or the whole store |
| Infer the cause from other files' successes | There are none once credit is withheld |
| Keep such segments outside the backlog | Memory has no bound |
| Drop the segment | The source would resend it at every repair timeout |
| Probe the store. Drop the segment after three errors with a successful probe, and report it as decoded for 2 s to 15 min | Chosen. It needs no new message, and an outage still causes no retransmission |

The cost is one retransmission of the file's open segments in each interval, and a delay of up to 15 minutes after the
cause is removed. The outage of one of several stores still counts as an outage, and withholds credit.

## Damage in staging

The contract assumed that a store keeps what it has stored, but staging can last for days, and the source still has a good
copy then. Without the checks, `StagingDamageTest` gets an acknowledgement for a changed file and for a truncated one.
A size check at the commit alone would miss the truncation, because the next segment's write extends the file again. So
each write checks the size too.

| Option | Verdict |
| --- | --- |
| Read back every file | A second read and hash of every byte |
| Read back each old segment | A marker's name cannot hold a time without a format change, so each segment would need another record |
| Read back an attempt that began more than 12 hours ago | Chosen. It costs one empty record for each file of several segments |

S3 parts cannot be read before the upload is complete, so the read-back follows the completion, and damage costs the whole
file. One call reads 256 MiB and records its progress in the store. Otherwise the source's repeated file queries would
occupy both inquiry jobs for as long as a 200 GB read takes.
