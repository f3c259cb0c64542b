# Fuzzing and sanitizers

## Problem

Most parsers are a few lines around Protocol Buffers or another library. The risk is in the state machines behind them,
which random bytes do not reach: a packet needs a valid tag, a reply the ID of an open query, and a stream header must
hash to its stream ID.

## Options

| Option | Executions in 15 s | Edges | Decision |
| --- | --- | --- | --- |
| Bytes into one parser (`control_packet`) | 897,798 | 137 | Kept for every parser, with a round-trip check where there is an encoder |
| A script of edits to the live traffic of five nodes (`peer_feedback`) | 257 | 21,927 | Kept, because only it reaches the state machines |
| Recorded traffic as the input | Not built | | After the first change, the rest of a recording refers to packet numbers and query IDs that no longer exist |

An edit replaces, removes or duplicates bytes, a decimal number, or a Protocol Buffers field at any depth. It needs no
schema, so a new field is covered without a change to the target. A script holds up to 1,365 edits, which partly offsets
the low execution rate.

## Findings

| Finding | Found by | Fix |
| --- | --- | --- |
| A TOML integer written as `1e19` reached an undefined cast in toml++ | `node_configuration`, `scenario` | A range check before the conversion |
| The client cast any JSON number to an unsigned integer; `1e308` was undefined | `api_responses` | A checked conversion for every unsigned field |
| A dotted TOML key of 200,000 parts overflowed the stack | A constructed input; the fuzzer's are at most 8 KiB | A limit of 256 parts |
| Clang 19 does not define `__SANITIZE_ADDRESS__`, so the symbol pool would have hidden overflows | Reading | `__has_feature` |

The first 5 s of libFuzzer found neither cast. The seeded test found both within 300 mutations a seed, because all of its
mutations come from the edit operations, which put boundary values in numbers. The expectation that the link and transfer
code would have most of the defects was wrong: all three input defects were in the use of a library.

The limit on key parts first counted dots between `,`, `=` and line ends, so a key whose quoted parts contained those
characters evaded it. The count now skips strings and comments, and adds the keys of enclosing inline tables.

TSan reported nothing in 60 system tests and a simulation of 51 nodes on four threads. ASan and UBSan reported nothing in
100 seeds of `simulate-faults` (65 CPU seconds).

## The checks can fail

| Planted defect | Result |
| --- | --- |
| No length check on a handoff report's mask | `handoff_reports` aborts on the read past the end in execution 3 |
| No range check on a fragment's channel index | `peer_packets` aborts on the array index in execution 6 |
| No lock in `TaskQueue::run_tasks` | TSan reports a race in one client test, and the script exits with 1 |
| No lock in `TransferEvents::add_event` | Not reported in that test, probably because the next `notify_readers()` takes the lock and orders the accesses |

## Coverage

`scripts/fuzz.sh 15` on a loaded machine, with the corpus of up to 30 s of earlier runs. Edges include inlined library
code, the harness and the valid exchange; the binary has 144,691. SQLite, OpenSSL and other shared libraries are not
instrumented. A few hundred executions do not exhaust the `peer_*` targets, so longer runs should start there.

| Target | Executions | Edges |
| --- | --- | --- |
| `api_responses` | 16,532 | 2,358 |
| `calendar_time` | 299,686 | 55 |
| `control_message` | 438,060 | 1,556 |
| `control_packet` | 897,798 | 137 |
| `control_reports` | 445,843 | 847 |
| `csv_file` | 61,737 | 698 |
| `data_header` | 715,047 | 28 |
| `decode_log` | 149,171 | 168 |
| `fleet_document` | 492,730 | 2,177 |
| `handoff_reports` | 11,281 | 83 |
| `hdtn_plan` | 73,961 | 4,308 |
| `http_requests` | 2,734 | 11,655 |
| `ion_plan` | 19,023 | 3,977 |
| `ledger_record` | 128,272 | 2,133 |
| `link_table` | 13,205 | 1,758 |
| `manifest` | 310,016 | 940 |
| `names` | 32,934 | 2,549 |
| `node_configuration` | 62,096 | 1,663 |
| `node_state_files` | 266 | 22,063 |
| `peer_control_messages` | 272 | 21,482 |
| `peer_feedback` | 257 | 21,927 |
| `peer_fleet_messages` | 227 | 20,627 |
| `peer_ground_messages` | 260 | 21,439 |
| `peer_packets` | 235 | 22,704 |
| `receipt_statement` | 502,775 | 79 |
| `routed_message` | 303,976 | 583 |
| `s3_replies` | 121 | 5,512 |
| `scenario` | 13,125 | 1,820 |
| `segment_streams` | 4,191 | 7,818 |
| `store_directory` | 1,181 | 5,120 |
| `stream_header` | 458,846 | 745 |
| `timestamp` | 508,268 | 127 |
| `x509_handshake` | 3,701 | 558 |
| `x509_signature` | 26,474 | 433 |

## Builds

The `fuzz` and `tsan` presets use Clang with one precompiled header, whose gain was not measured separately. They turn off
deprecation warnings, which Clang 19 reports inside libstdc++ 12's `std::stable_sort`.
