# Unused code, and code for peers before 0.3.0

`src` had 126,445 lines, against a target of 103,567. The guess was that the redesigns had left much dead code behind. It was wrong: deleting all that the searches found and that is safe
to delete saved 114 lines.

## Searches

| Search | Found | Lines removed |
|---|---|---|
| Global symbols that no other object file references (`nm`), and names that occur only in declarations | `make_md5_header`, one getter, five members, and four messages of the former usage index | 37 |
| Protobuf fields without a reader or a writer | Besides those messages, only fields for stored data or for 0.3.0 | 0 |
| Comments that name an earlier version, and that a541ae8 already had | Three mechanisms, below | 79 |
| Runs of six equal or same-shaped lines that were added since 18fe7184 | 27 pairs. Those in `src` are includes, constants, declarations and an HTML head | 0 |
| Include cycles | None, and the layering test passes | 0 |

A link with `--gc-sections` was not tried. The count of names misses an unused inline function whose name another class uses too.
Of the switches that are off by default, a watch's `evictable` lacked its comment, which has two lines.

## Removed for peers before 0.3.0

- A usage table without `lists_min_rates` counted toward every minimum rate. Nodes still set the field, because 0.3.0 reads it. The two tests of `older_usage_test.cpp` and one known issue went with that.
- A ground node restored the voided settings that an older one had omitted from the policy log ([bug 1263](bugs/bug-1263-older-ground-node-ends-the-policy-fault.md)), from its copy `policy-log.1`.
  Without that copy, a restarted node raises the fault `policy` only once it can read the catalog.
- The CLI posted the documents a second time if the reply lacked `is_published`. The reply keeps the field for the CLI of 0.3.0.

## What remains

The sizes are estimates, except those of directories.

| Candidate | Lines | Why it stayed |
|---|---|---|
| `src/testbed` | 22,399 | Users run it as `emulate` and `simulate`. Moving the fault trials to `tests` would shrink `src`, but not the project |
| `src/migration` | 2,755 | It opens the data of the four released formats |
| Commands without a sequence number or `needs_deletion_guard` (`command_runner.cpp`, `change_actions.cpp`) | 30 | Such signed commands can still be queued, and these checks protect the only copy of a file |
| Optional members of the emulator's host records (`host_record_file.cpp`) | 20 | They read stored runs |
| Helpers of `testbed/virtual_fleet`, `make_fixed_credentials` and `list_unresolved_files`, which only tests call | 60 | They would only move to `tests` |
| `File::start_writeback` | 4 | The planted defect `no-spool-fsync` calls it |
| `deferred_store_indices` and its reader | 10 | Ground nodes of 0.3.0 send it |

One unread member, `may_have_duplicates`, marked a lost behavior: a541ae8 aborted the further multipart uploads that a repeated CreateMultipartUpload can create. `S3BlobStore::start_upload` does not.
Such an upload has no parts. [Later cleanups abort it](shared-store-checks.md#smaller-findings).
