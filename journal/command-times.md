# The time of every command and route

## The problem

Each feature had been timed alone, if at all, and on a catalog that had only that feature's rows. Nobody knew which of the commands,
routes and pages was slowest on a ground node that has everything at once, or which had never been timed.

## The method

`benchmarks/commands/measure_commands.py --scale N` takes its list from `crossflow --help` and `docs/openapi.yaml`, and ends by naming what it has not run.

| | Usual | Ten times |
| --- | --- | --- |
| Satellites, stations, tenants | 600, 40, 30 | 6,000, 400, 300 |
| Releases, from one day; one tenant has half | 1,020,000 | 10,200,000 |
| Open files, after three hours without the ground | 126,000 | 1,260,000 |
| Files of 10 kB in one spool; in one product | 1,700; 100 | 17,000; 1,000 |
| Waiting commands | 3,000 | 30,000 |
| Links in the contact plan of 600 satellites | 295,000 (a day) | 2,960,000 |
| An upload | 10 MB | 100 MB |

Two satellites, a station and a ground node with SQLite are real processes. 6,400 real nodes do not fit on one machine, so the others are rows in the catalog
and reports in the ground node's stored telemetry. They never answer. The figures therefore omit the mesh's delay and the cost of receiving telemetry, which
`measure_operations.py` [has measured](operator-trial.md#600-satellites). That they fall silent after a minute was not planned, and found the worst defect.

The files were on a tmpfs, so a sync cost nothing. The machine has 32 cores and had a load average of 100 to 170 from other work, so differences under about 30% mean nothing.
A query's time is the median of up to three runs, and any other case ran once. Each command includes 20 to 30 ms of process start, mostly the dynamic loader and the kernel.

## What was wrong

Each row is one change. "Before" is 0cbdb5b5, whose run at ten times had only 1,000,000 releases.

| Case | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| A command after an outage, ten times | A command waits for the backup of the documents, and that call also wrote up to ten pages of other tables. Each silent satellite's open files need a backup, so "changes remain after 10 backups" **refused** `fleet upload` and `fleet rotate-key`, and delayed others | That call writes no rows. The periodic backup does | Refused after 6 and 11 s; `list-uploads` 8.9 s | Both succeed; 0.14 s for `list-uploads` |
| `fleet transfers --state sending` | It read the first 100,000 queued files and filtered them. **The list was incomplete** at the usual size already | One lookup for each file in the satellites' progress reports | 0.67 s and 246 MiB, usual | 0.14 s and 17 MiB |
| `keys revoke` of a ground node, ten times | 10,000 releases of each tenant were read. With 10,200,000 releases, the query took its whole timeout of 5 s, after which the revocation's date ignores the releases | Only releases after the revocation's time matter, so the command passes `since`. Grouping by the certificate's number alone had gained little (1.1 to 0.9 s) | 5.0 s | 0.007 s |
| The first `releases list --cursor` or `--follow` with a filter, 1,000,000 releases | It parsed every release of the log | The index of terms rejects a release in SQL, and a page passes 200 times its limit | 8.6, 7.1 and 8.6 s for a satellite, a product and a common term | 0.54, 0.56 and 2.8 s |
| `/metrics/fleet`, ten times | prometheus-cpp keeps a structure with copied labels for each of 500,000 samples, and writes through an ostream. The tenants' sums used a sort (1.9 s in `sqlite3`) | The text is appended directly, which also removes the library from the flight executable. The sums follow the primary key (0.24 s) | 3.7 s, 495 MiB | 0.91 s, 229 MiB |
| `fleet transfers --contains`, ten times | Two passes through the index of open files, with a lookup and six `LOWER` calls for each row | One scan of the table, and a count only if the page is full | 3.9 s | 1.1 s |
| `/v1/fleet/transfers`, which the page polls, ten times | It copied every satellite's telemetry, and parsed every progress report | Only those of listed rows | 0.30 s, 96 MiB | 0.16 s, 13 MiB |
| `keys list`, `issue` and `revoke`, and each `--all`, with 6,000 certificates | OpenSSL 3.0 spends 0.15 ms on decoding a certificate's key, and each was parsed twice | A library context without decoders parses the fields | 1.9, 1.9 and 5.5 s | 0.36, 0.34 and 1.2 s |
| `releases list` through a socket, 42,000 rows | The client parsed each page, wrote each release as text and parsed it again | One parse with Boost.JSON | 3.5 s | 1.9 s |

Options that lost:

- **Three `LIKE` terms without `LOWER`** took 0.5 s where the concatenation takes 0.8 s, but only SQLite's `LIKE` ignores case, and both databases run one SQL.
- **Jumping through the index of terms** would make a filtered cursor independent of the log's length. That index is ordered by time, and the log by sequence number, so each page of a common term would read all of its entries.
- **A trigger that keeps rows unsaved** would have made the test of the backup exact. A change of SQLite's schema counts as a restore, so the test inserts 250,000 rows and checks that some are unsaved when the command has returned.

I expected the command log to be the worst part with 6,000 satellites. It is linear, at about 0.4 ms for each signed command.

## What is still slow

- **1.5 s is a deliberate wait** for satellites: in a text search, in `status` of a file whose satellite does not answer, and in a `--product` command without `--node` while any satellite
  has unreported files. Ending it at the first answer could miss the product's part on a second satellite.
- **Linear in their output or input:** `releases list` (45 µs a row through a socket, of which the node's nlohmann JSON is the largest part), `releases deliver` (about 1 ms of CPU time a file, in many small system calls),
  `plan publish` (a flat profile of CSV parsing), `keys issue`, and `inventory generate`, whose output has 100 times as many tenant entries.
- **Linear in more than their output:** `releases status` sorts the tenant's whole backlog for its estimate (180,000 files at ten times, and none above 200,000). `releases backlog` counts each undelivered release.
  `usage` reads the releases of the partial hours at its ends. A filtered cursor's first run passes the log at 0.5 µs a release.
- **The first command after `store add` or `store retire`** took 9 s at ten times (`keys rotate-ca stage` in the table, which takes 0.6 s otherwise). By the code, its backup resets the stamp of every row before it writes the documents. No profile confirms that.

## Files as people save them

Variants with other encodings, line ends, separators, number formats, titles and empty rows, 11 to 66 for each file, ran through `plan publish`, `plan import` (ION and `--nodes`), a node's configuration, an inventory,
seven files of a scenario, and both formats of checksum markers. Tenants' terms are in the configuration and in `tenants.csv`, and rollouts have no file. Two things were fixed: a tagged checksum line with
trailing spaces was rejected, and a scenario's errors printed a cell's control characters. Three remain:

- In a plain checksum line, trailing spaces belong to the name, as for `sha256sum`. The watch says `it waits for "red.tif "`.
- `--nodes` refuses `1.0` and `1e0` as node numbers, because a dot separates an allocator.
- A row `Total` in a scenario's `stores.csv` is one more store, without a warning.

## All cases

Seconds, on bca0e6d8. "MiB" is the client's peak, and then the growth of all nodes during the case. `...` stands for omitted operands, such as all satellites.
The column "Ten times, before" had 1,000,000 releases, so it understates the cases that read releases. The latest release is now asked with `since`. Testbed cases other than `scenario generate` and the two random tests do not scale.

| Case | Usual, before | Usual | MiB | Ten times, before | Ten times | MiB | Output, kB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `GET /v1/fleet/links` | 0.003 | 0.005 | 0, 0 | 0.014 | 0.019 | 0, 0 | 922 |
| `GET /v1/fleet/nodes` | 0.006 | 0.008 | 0, 0 | 0.049 | 0.034 | 0, 4 | 3423 |
| `GET /v1/fleet/nodes?details=true` | 0.015 | 0.016 | 0, 4 | 0.111 | 0.075 | 0, 37 | 14963 |
| `GET /v1/fleet/nodes/sat-7` | 0.004 | 0.004 | 0, 0 | 0.004 | 0.005 | 0, 0 | 2 |
| `GET /v1/fleet/tenants` | 0.008 | 0.012 | 0, 0 | 0.056 | 0.044 | 0, 0 | 67 |
| `GET /metrics/fleet` | 0.274 | 0.124 | 0, 15 | 3.702 | 0.909 | 0, 229 | 37838 |
| `GET /metrics` | 0.004 | 0.003 | 0, 0 | 0.002 | 0.004 | 0, 0 | 16 |
| `GET /v1/node` | 0.003 | 0.002 | 0, 0 | 0.001 | 0.003 | 0, 0 | 2 |
| `fleet status` | 0.051 | 0.052 | 25, 1 | 0.194 | 0.222 | 49, 23 | 581 |
| `fleet status --json` | 0.054 | 0.053 | 25, 6 | 0.174 | 0.246 | 64, 48 | 14956 |
| `fleet status sat-7` | 0.041 | 0.046 | 22, 0 | 0.032 | 0.039 | 23, 0 | 1 |
| `fleet tenants` | 0.035 | 0.044 | 22, 0 | 0.076 | 0.106 | 23, 2 | 17 |
| `status` | 0.031 | 0.030 | 22, 0 | 0.026 | 0.034 | 22, 0 | 0 |
| `status busiest/open-7-3` | 0.043 | 0.044 | 21, 0 | 0.045 | 0.055 | 23, 0 | 0 |
| `status busiest/open-7-80` | 1.652 | 1.646 | 22, 27 | 1.672 | 1.648 | 22, 34 | 0 |
| `GET /v1/fleet/transfers` | 0.033 | 0.030 | 0, 6 | 0.297 | 0.164 | 0, 13 | 840 |
| `GET /v1/fleet/transfers/open-7-80` | 1.626 | 1.621 | 0, 18 | 1.896 | 1.737 | 0, 47 | 0 |
| `GET /v1/progress/product-7-8?tenant=busiest` | 0.060 | 0.090 | 0, 27 | 0.870 | 0.840 | 0, 225 | 3 |
| `GET /v1/fleet/search?contains=open-7-` | 1.505 | 1.502 | 0, 26 | 1.503 | 1.505 | 0, 0 | 0 |
| `fleet transfers` | 0.103 | 0.086 | 27, 12 | 0.404 | 0.312 | 32, 24 | 102 |
| `fleet transfers --node sat-7` | 0.067 | 0.056 | 24, 1 | 0.270 | 0.088 | 23, 27 | 20 |
| `fleet transfers --tenant tenant-7` | 0.091 | 0.073 | 27, 3 | 0.371 | 0.223 | 33, 16 | 101 |
| `fleet transfers --contains product-7-8` | 0.370 | 0.143 | 23, 2 | 3.933 | 1.105 | 29, 14 | 1 |
| `fleet transfers --state sending` | 0.667 | 0.138 | 26, 17 | 1.742 | 0.892 | 32, 182 | 101 |
| `fleet transfers --state lost` | 0.102 | 0.062 | 23, 0 | 0.494 | 0.276 | 29, 5 | 0 |
| `releases status --tenant busiest product-7-8` | 0.115 | 0.135 | 22, 41 | 0.829 | 0.752 | 22, 198 | 1 |
| `releases status --tenant tenant-8 open-7-10` | 0.068 | 0.041 | 22, 2 | 0.179 | 0.090 | 22, 6 | 0 |
| `GET /v1/releases` | 0.040 | 0.023 | 0, 3 | 0.048 | 0.066 | 0, 1 | 1482 |
| `GET /v1/releases?order=log` | 0.032 | 0.037 | 0, 7 | 0.027 | 0.028 | 0, 0 | 1501 |
| `GET /v1/releases?satellite=sat-7` | 0.081 | 0.071 | 0, 1 | 0.017 | 0.047 | 0, 8 | 1484 |
| `GET /v1/releases?metadata.band=2` | 0.069 | 0.048 | 0, 7 | 0.046 | 0.038 | 0, 0 | 1483 |
| `GET /v1/releases?product=order-1000` | 0.037 | 0.025 | 0, 2 | 0.009 | 0.007 | 0, 0 | 15 |
| `GET /v1/usage` | 0.013 | 0.010 | 0, 0 | 0.034 | 0.037 | 0, 0 | 80 |
| `GET /v1/releases/first?tenant=imaging` | 0.001 | 0.002 | 0, 0 | 0.001 | 0.002 | 0, 0 | 1 |
| `GET /v1/fleet/usage?since=24h` | 0.020 | 0.082 | 0, 11 | 0.083 | 0.649 | 0, 28 | 80 |
| `GET /v1/stores` | 0.002 | 0.004 | 0, 0 | 0.002 | 0.003 | 0, 0 | 0 |
| `GET /v1/stores/losses` | 0.001 | 0.004 | 0, 0 | 0.000 | 0.004 | 0, 0 | 0 |
| `GET /v1/fleet/latest-release?node_id=3` | 0.593 | 0.005 | 0, 0 | 1.123 | 0.007 | 0, 0 | 0 |
| `releases list --since 1h` | 3.506 | 1.855 | 28, 35 | 3.723 | 21.445 | 28, 49 | 38990 |
| `releases list --tenant tenant-7` | 1.563 | 0.855 | 29, 12 | 0.184 | 0.908 | 28, 0 | 1808 |
| `releases list --tenant tenant-7 --json` | 1.841 | 1.177 | 28, 21 | 0.179 | 1.137 | 29, 0 | 25346 |
| `releases list --satellite sat-7` | 0.269 | 0.192 | 26, 0 | 0.056 | 0.160 | 27, 0 | 176 |
| `releases list --product order-9` | 0.060 | 0.083 | 22, 0 | 0.044 | 0.044 | 22, 0 | 1 |
| `releases list --tenant imaging first` | 0.031 | 0.039 | 22, 0 |  | 0.035 | 22, 0 | 0 |
| `usage` | 0.046 | 0.059 | 22, 0 | 0.081 | 0.090 | 23, 0 | 37 |
| `usage --since 90m` | 0.109 | 0.111 | 23, 0 | 0.124 | 0.274 | 22, 0 | 37 |
| `usage --store store` | 0.056 | 0.056 | 28, 0 | 0.052 | 0.101 | 34, 0 | 37 |
| `releases backlog --store store` | | 0.660 | 28, 0 | | 6.465 | 28, 1 | 18 |
| `releases list --store store --since 1h` | 0.823 | 0.662 | 31, 0 | 0.831 | 7.154 | 31, 4 | 38535 |
| `store show` | 0.037 | 0.033 | 22, 0 | 0.033 | 0.034 | 22, 0 | 0 |
| `store lost` | 0.040 | 0.035 | 22, 0 | 0.037 | 0.035 | 22, 0 | 0 |
| `releases status --tenant busiest order-10` | 0.044 | 0.046 | 22, 0 |  | 0.073 | 22, 0 | 1 |
| `releases list --cursor cursor --satellite sat-7` |  | 0.662 | 25, 2 |  | 5.279 | 23, 2 | 176 |
| `fleet page, until Chromium has drawn it` | 0.714 | 0.688 | 0, 4 | 1.062 | 0.980 | 0, 19 | 0 |
| `releases serve, until Chromium has drawn a product` | 0.817 | 0.913 | 0, 0 |  | 1.825 | 0, 4 | 0 |
| `POST /v1/reload` | 0.008 | 0.018 | 0, 0 | 0.003 | 0.006 | 0, 0 | 0 |
| `send -s source/api.sock -t imaging --json backlog` | 0.474 | 0.500 | 26, 8 | 3.109 | 3.628 | 29, 12 | 9458 |
| `POST /v1/transfers?tenant=imaging&file_id=one&name=one` | 0.009 | 0.011 | 0, 0 | 0.004 | 0.003 | 0, 0 | 1 |
| `status -s source/api.sock` | 0.139 | 0.137 | 25, 1 | 0.578 | 0.452 | 39, 0 | 1910 |
| `status -s source/api.sock --json` | 0.135 | 0.140 | 26, 0 | 0.674 | 0.640 | 53, 0 | 9313 |
| `status -s source/api.sock one` | 0.046 | 0.035 | 22, 0 | 0.034 | 0.034 | 22, 8 | 0 |
| `status -s source/api.sock --node` | 0.037 | 0.045 | 23, 0 | 0.039 | 0.060 | 22, 1 | 0 |
| `GET /v1/transfers` | 0.021 | 0.020 | 0, 0 | 0.012 | 0.021 | 0, 0 | 547 |
| `GET /v1/transfers?state=paused` | 0.004 | 0.002 | 0, 0 | 0.016 | 0.016 | 0, 0 | 0 |
| `GET /v1/transfers/imaging/one` | 0.004 | 0.004 | 0, 0 | 0.002 | 0.003 | 0, 0 | 1 |
| `GET /v1/events` | 0.001 | 0.002 | 0, 0 | 0.001 | 0.002 | 0, 0 | 1 |
| `GET /v1/node`, on a satellite | 0.007 | 0.003 | 0, 0 | 0.002 | 0.003 | 0, 0 | 7 |
| `GET /metrics`, on a satellite | 0.002 | 0.003 | 0, 0 | 0.004 | 0.002 | 0, 0 | 22 |
| `GET /v1/local-files/protected` | 0.001 | 0.004 | 0, 0 | 0.002 | 0.001 | 0, 0 | 1 |
| `POST /v1/transfers/imaging/one/pause` | 0.004 | 0.006 | 0, 0 | 0.002 | 0.002 | 0, 0 | 0 |
| `POST /v1/transfers/imaging/one/resume` | 0.003 | 0.007 | 0, 0 | 0.003 | 0.010 | 0, 0 | 1 |
| `POST /v1/transfers/imaging/one/priority?priority=urgent` | 0.003 | 0.002 | 0, 0 | 0.003 | 0.008 | 0, 0 | 1 |
| `POST /v1/transfers/imaging/one/cancel` | 0.003 | 0.001 | 0, 0 | 0.003 | 0.005 | 0, 0 | 1 |
| `POST /v1/transfers/imaging/one/discard` | 0.008 | 0.008 | 0, 0 | 0.001 | 0.001 | 0, 0 | 1 |
| `pause -s source/api.sock ...` | 0.053 | 0.088 | 22, 0 | 0.261 | 0.299 | 23, 0 | 268 |
| `resume -s source/api.sock ...` | 0.073 | 0.091 | 23, 0 | 0.237 | 0.222 | 23, 0 | 327 |
| `priority -s source/api.sock urgent ...` | 0.123 | 0.047 | 23, 0 |  | 0.233 | 22, 0 | 327 |
| `cancel -s source/api.sock ...` | 0.061 | 0.056 | 22, 0 | 0.393 | 0.306 | 23, 0 | 331 |
| `node --check -c source.toml` | 0.047 | 0.070 | 26, 7 | 0.048 | 0.074 | 25, 0 | 0 |
| `node, a satellite's start` | 0.108 | 0.174 | 0, 0 | 0.290 | 0.377 | 0, 0 | 0 |
| `fleet send source -t imaging --file-id order ...` | 0.172 | 0.154 | 27, 0 | 0.539 | 0.717 | 31, 10 | 0 |
| `fleet pause --product imaging/order` | 1.621 | 1.594 | 27, 1 | 1.877 | 1.867 | 31, 12 | 0 |
| `fleet resume --product imaging/order` | 1.595 | 1.597 | 26, 0 | 1.898 | 1.771 | 32, 9 | 0 |
| `fleet priority --product imaging/order urgent` | 1.633 | 1.589 | 27, 0 | 1.800 | 1.743 | 32, 1 | 0 |
| `fleet cancel ...` | 0.157 | 0.174 | 26, 0 | 0.212 | 0.238 | 31, 0 | 0 |
| `fleet discard ...` | 0.157 | 0.167 | 26, 0 | 0.249 | 0.210 | 31, 0 | 0 |
| `releases verify --ca keys/ca.crt --store store --tenant imaging` | 0.250 | 0.224 | 30, 0 | 1.357 | 1.670 | 31, 1 | 1071 |
| `releases fetch --ca keys/ca.crt --output copies --store store --tenant imaging` | 0.426 | 0.532 | 30, 0 | 6.867 | 3.371 | 31, 2 | 1071 |
| `releases deliver --to inbox --store store --tenant imaging` | 2.201 | 2.108 | 36, 3 | 19.825 | 26.322 | 42, 53 | 1742 |
| `send -s other/api.sock -t imaging --file-id first conflict` | 0.101 | 0.130 | 23, 8 |  | 0.242 | 23, 22 | 0 |
| `GET /v1/transfers/imaging/first/content` | 0.003 | 0.005 | 0, 3 |  | 0.003 | 0, 3 | 1049 |
| `export -s other/api.sock -o exported imaging/first` | 0.083 | 0.071 | 24, 0 |  | 0.268 | 24, 0 | 0 |
| `fleet export --node other imaging/first` | 0.094 | 0.108 | 27, 1 |  | 0.489 | 31, 8 | 0 |
| `fleet resend --node other imaging/first` | 0.117 | 0.170 | 26, 8 |  | 0.422 | 31, 8 | 0 |
| `fleet rotate-key source` |  | 0.535 | 27, 1 | refused | 1.676 | 32, 81 | 0 |
| `fleet upload model source` | 0.631 | 0.637 | 26, 61 | refused | 5.214 | 31, 286 | 0 |
| `POST /v1/fleet/uploads` | 0.061 | 0.022 | 0, 4 | 0.172 | 0.179 | 0, 3 | 0 |
| `fleet list-uploads source` | 0.063 | 0.072 | 27, 0 | 8.905 | 0.144 | 31, 0 | 0 |
| `fleet list-watched source` | 0.072 | 0.078 | 27, 0 | 1.034 | 0.181 | 30, 0 | 0 |
| `fleet remove-upload model source` | 0.064 | 0.092 | 26, 0 |  | 0.143 | 32, 0 | 0 |
| `fleet upload software --no-wait ...` | 0.341 | 0.302 | 28, 3 | 2.197 | 1.824 | 52, 58 | 257 |
| `fleet list-uploads --no-wait ...` | 0.283 | 0.298 | 29, 2 | 2.559 | 1.782 | 50, 7 | 257 |
| `fleet activate software --no-wait ...` | 0.277 | 0.212 | 30, 2 | 1.751 | 1.639 | 61, 13 | 0 |
| `fleet roll-back software --no-wait ...` | 0.311 | 0.245 | 30, 3 | 2.230 | 2.021 | 61, 28 | 0 |
| `fleet set --all log.level=info --no-wait --json` | 0.225 | 0.274 | 29, 3 | 2.081 | 2.286 | 54, 0 | 2418 |
| `fleet set --domain domain-3 log.level=debug --no-wait` | 0.135 | 0.141 | 28, 0 | 1.189 | 1.194 | 57, 6 | 0 |
| `fleet logs sat-7 --no-wait --json` | 0.084 | 0.072 | 27, 0 | 0.167 | 0.145 | 31, 0 | 0 |
| `fleet logs source` | 0.084 | 0.100 | 26, 0 | 0.203 | 0.239 | 31, 1 | 14 |
| `fleet commands` | 0.065 | 0.071 | 25, 0 | 0.085 | 0.078 | 25, 0 | 107 |
| `fleet commands --node sat-7` | 0.040 | 0.054 | 23, 0 | 0.058 | 0.066 | 22, 0 | 1 |
| `fleet rollout list` | 0.044 | 0.049 | 22, 0 | 0.173 | 0.247 | 23, 0 | 1 |
| `fleet rollout wait --no-wait ID` | 0.064 | 0.074 | 25, 0 | 0.345 | 0.381 | 49, 0 | 0 |
| `fleet result --no-wait ID` | 0.046 | 0.049 | 22, 0 | 0.041 | 0.037 | 22, 0 | 0 |
| `GET /v1/fleet/command-targets` | 0.007 | 0.008 | 0, 3 | 0.106 | 0.120 | 0, 0 | 593 |
| `GET /v1/fleet/commands` | 0.011 | 0.010 | 0, 0 | 0.031 | 0.045 | 0, 0 | 402 |
| `GET /v1/fleet/rollouts` | 0.009 | 0.016 | 0, 0 | 0.109 | 0.121 | 0, 0 | 1 |
| `GET /v1/fleet/commands/ID` | 0.004 | 0.002 | 0, 0 | 0.005 | 0.008 | 0, 0 | 0 |
| `GET /v1/fleet/rollouts/ID` | 0.010 | 0.020 | 0, 0 | 0.124 | 0.150 | 0, 0 | 2418 |
| `fleet withdraw ID` | 0.040 | 0.046 | 22, 0 | 0.048 | 0.043 | 22, 0 | 0 |
| `POST /v1/fleet/commands/ID/withdraw` | 0.009 | 0.009 | 0, 0 | 0.005 | 0.003 | 0, 0 | 0 |
| `fleet rollout stop ID` | 0.074 | 0.155 | 23, 4 | 0.647 | 0.833 | 37, 6 | 0 |
| `POST /v1/fleet/rollouts/ID/stop` | 0.031 | 0.043 | 0, 0 | 0.334 | 0.423 | 0, 7 | 2586 |
| `node, a ground node's start` | 0.069 | 0.089 | 0, 0 | 0.149 | 0.202 | 0, 0 | 0 |
| `keys init --keys other-keys` | 0.049 | 0.065 | 25, 14 | 0.046 | 0.037 | 24, 5 | 0 |
| `keys issue --role satellite ...` | 0.633 | 0.878 | 26, 9 | 6.278 | 6.683 | 26, 214 | 446 |
| `keys issue --role station new-station` | 0.466 | 0.069 | 25, 0 | 1.908 | 0.341 | 29, 15 | 0 |
| `keys list` | 0.312 | 0.071 | 25, 0 | 1.908 | 0.360 | 28, 2 | 191 |
| `keys revoke new-station` | 0.671 | 0.198 | 26, 0 | 5.514 | 1.225 | 30, 1 | 0 |
| `policy set tenant-7 --weight 3` | 0.072 | 0.068 | 26, 0 | 0.145 | 0.153 | 28, 0 | 0 |
| `policy unset tenant-7 --weight` | 0.066 | 0.073 | 26, 0 | 0.127 | 0.137 | 27, 0 | 0 |
| `policy show` | 0.040 | 0.043 | 23, 0 | 0.052 | 0.106 | 24, 0 | 68 |
| `plan show` | 0.044 | 0.058 | 22, 0 | 0.057 | 0.048 | 23, 0 | 0 |
| `GET /v1/fleet/policy-documents` | 0.002 | 0.002 | 0, 0 | 0.005 | 0.001 | 0, 0 | 278 |
| `POST /v1/fleet/policy-documents` | 0.006 | 0.007 | 0, 0 | 0.013 | 0.005 | 0, 0 | 0 |
| `POST /v1/fleet/policy-log` | 0.017 | 0.012 | 0, 0 | 0.036 | 0.023 | 0, 0 | 0 |
| `plan import plan.ionrc --nodes nodes.csv -o links.csv --delay-ms 8` | 0.746 | 0.801 | 51, 1 | 5.547 | 5.350 | 242, 0 | 0 |
| `plan publish links.csv --force --epoch 2100-01-01T00:00:00Z` | 1.218 | 0.894 | 79, 6 | 10.012 | 6.955 | 411, 10 | 0 |
| `plan publish links.csv --force --epoch 2100-01-01T00:00:00Z --json` | 1.656 | 1.068 | 87, 1 | 12.204 | 11.386 | 515, 24 | 0 |
| `GET /v1/fleet/plan-chunks?index=0` | 0.009 | 0.007 | 0, 0 | 0.008 | 0.004 | 0, 0 | 16 |
| `POST /v1/fleet/plan-chunks` | 0.004 | 0.005 | 0, 0 |  | 0.006 | 0, 0 | 0 |
| `GET /v1/fleet` | 0.005 | 0.005 | 0, 0 | 0.008 | 0.010 | 0, 0 | 118 |
| `inventory generate inventory.toml -o configurations` | 0.298 | 0.355 | 25, 0 | 5.867 | 7.745 | 87, 0 | 356 |
| `fleet declare-lost sat-8` | 0.071 | 0.036 | 23, 0 | 0.111 | 0.076 | 23, 0 | 0 |
| `POST /v1/fleet/nodes/sat-9/declare-lost` | 0.024 | 0.021 | 0, 0 | 0.097 | 0.032 | 0, 2 | 1 |
| `store add ...` | 0.071 | 0.042 | 22, 0 | 0.061 | 0.070 | 22, 0 | 0 |
| `POST /v1/stores?location=DIRECTORY` | 0.024 | 0.016 | 0, 0 | 0.021 | 0.022 | 0, 0 | 0 |
| `store copies 2 --tenant tenant-new` | 0.051 | 0.076 | 22, 0 | 0.095 | 0.099 | 22, 0 | 0 |
| `POST /v1/stores/copies?count=1&tenant=tenant-new` | 0.029 | 0.019 | 0, 2 | 0.028 | 0.031 | 0, 0 | 0 |
| `store retire 1` | 0.114 | 0.089 | 22, 2 | 0.091 | 0.474 | 22, 45 | 0 |
| `POST /v1/stores/retire?index=2` | 0.080 | 0.042 | 0, 4 | 0.051 | 0.283 | 0, 43 | 0 |
| `store adopt` | 0.071 | 0.039 | 22, 3 | 0.040 | 0.126 | 22, 14 | 0 |
| `POST /v1/stores/adopt` | 0.022 | 0.008 | 0, 0 | 0.008 | 0.201 | 0, 12 | 0 |
| `keys rotate-ca stage` | 0.494 | 0.333 | 26, 11 |  | 9.030 | 33, 55 | 0 |
| `scenario generate --output large --walker PATTERN --random-stations ...` |  | 1.320 | 58, 6 |  | 17.028 | 271, 0 | 0 |
| `simulate -o simulated -q --no-payload ...` |  | 0.099 | 30, 0 |  | 0.075 | 30, 0 | 1 |
| `report simulated` |  | 0.048 | 23, 0 |  | 0.049 | 23, 0 | 0 |
| `report simulated --time-table` |  | 0.054 | 22, 0 |  | 0.080 | 22, 0 | 1 |
| `simulate-faults --threads 1 --count N` |  | 0.357 | 44, 0 |  | 4.734 | 50, 4 | 6 |
| `simulate-fleets --threads 1 --max-satellites 40 --count N` |  | 3.667 | 48, 0 |  | 102, exit code 1 | 64, 0 | 4 |
| `emulate -o emulated -q --duration 2 ...` |  | 7.477 | 33, 0 |  |  |  |  |

Not timed: `GET /v1/local-files/writer`, `POST /v1/fleet/commands`, `POST /v1/stores/resolve`, `POST /v1/stores/skip`, `fleet adopt-spool`, `fleet remove-unidentified`, `fleet send-unidentified`, `fleet send-watched`, `merge`, `spool adopt`, `store migrate`, `store resolve`, `store skip`, `tenant grant`, `tenant revoke`.

Most of these need a damaged spool or store, and system tests run them. `tenant grant` and `revoke` change the machine's groups. `store migrate` has `measure_migration.py`, and each `fleet` command posts to `/v1/fleet/commands`.

## What remains

1. Run the benchmark on an idle machine with a real disk, and with PostgreSQL. `large_fleet.py` fills only SQLite. The changed queries pass their tests on PostgreSQL, but nobody has seen their plans there at size.
2. Give `releases status` a backlog summary for each tenant, so that a page that polls does not sort it each time.
3. Add a tenant's exported log (`--store` without access to the catalog) and `releases deliver` with a webhook as cases. The former scans for filters and old file IDs. `measure_features.py`, which this benchmark replaces, timed the latter.
4. Let only the periodic backup reset the stamps after a change of the stores.
5. Build the damaged states for the commands that are not timed.
