-- The tables of the release protocol (docs/durability.md), for PostgreSQL 15 and SQLite 3.40. The stores' journals can
-- rebuild `files`, `releases` and `cancelled_products`. Times are Unix microseconds, and no invariant depends on them.
-- Each statement is idempotent.

CREATE TABLE IF NOT EXISTS catalog_state (
  singleton BIGINT PRIMARY KEY CHECK (singleton = 1),
  schema_version BIGINT NOT NULL,
  epoch BIGINT NOT NULL,                -- Each recovery starts a higher one.
  incarnation TEXT NOT NULL,            -- The value of get_incarnation() at the start of the epoch.
  is_recovered BIGINT NOT NULL,         -- While it is 0, `files` and `releases` may be incomplete.
  claim_number BIGINT NOT NULL,         -- Of the latest claim. It never repeats, because it starts with the epoch.
  complete_history_id TEXT NOT NULL,    -- The value of get_history_id() that lacks no claim of any journal, or ''.
  loss_epoch BIGINT NOT NULL,           -- The latest epoch whose recovery may have followed a loss of transactions.
  fleet_id TEXT NOT NULL                -- Of the node that has started the epoch.
);
INSERT INTO catalog_state VALUES (1, 1, 0, '', 0, 0, '', 0, '') ON CONFLICT DO NOTHING;

-- Always empty. A transaction aborts itself by inserting NULL, so it needs no round trip while it holds the lock.
CREATE TABLE IF NOT EXISTS assertions (is_satisfied BIGINT NOT NULL);

-- A store whose latest epoch record is not listed here has been used with another catalog.
CREATE TABLE IF NOT EXISTS epochs (epoch BIGINT NOT NULL, nonce BIGINT NOT NULL, PRIMARY KEY (epoch, nonce));

CREATE TABLE IF NOT EXISTS stores (
  store_id BIGINT PRIMARY KEY,          -- The index in store.locations, which may omit the last stores.
  location TEXT NOT NULL,
  state TEXT NOT NULL CHECK (state IN ('active', 'draining', 'retired', 'lost')),
  generation BIGINT NOT NULL,           -- These four are the identity that the fleet remembers.
  creation_time_ms BIGINT NOT NULL,
  identity_id BIGINT NOT NULL,
  lineage_id BIGINT NOT NULL,
  adoption_epoch BIGINT NOT NULL,       -- In which it got that identity. It may lack what earlier sessions wrote.
  recorded_epoch BIGINT NOT NULL,       -- Of the latest epoch record that the store is known to have.
  is_challenged BIGINT NOT NULL DEFAULT 0,  -- An adoption sets it, and a node that can use the store clears it.
  challenged_entry TEXT NOT NULL DEFAULT '',  -- If that adoption misses an entry, the node must have it.
  imported_epoch BIGINT NOT NULL        -- The latest epoch whose recovery has imported the store's journal.
);

-- The latest check that a bucket has passed, which spares the other nodes theirs (catalog/shared_checks.hpp).
CREATE TABLE IF NOT EXISTS store_checks (
  store_id BIGINT PRIMARY KEY,
  check_number BIGINT NOT NULL,
  node_id BIGINT NOT NULL,              -- These four name the latest journal entry that it has found, or are 0.
  session_id BIGINT NOT NULL,
  nonce BIGINT NOT NULL,
  entry_number BIGINT NOT NULL
);

-- One writer's chain of journal entries in one store.
CREATE TABLE IF NOT EXISTS sessions (
  session_id BIGINT PRIMARY KEY,        -- Ascending. The bits above the lowest 32 are the epoch.
  store_id BIGINT NOT NULL,
  node_id BIGINT NOT NULL,
  nonce BIGINT NOT NULL,
  state TEXT NOT NULL CHECK (state IN ('open', 'fenced', 'imported', 'closed')),
  last_entry BIGINT NOT NULL,           -- A store that lacks this entry has been restored.
  settled_entry BIGINT NOT NULL,        -- The proposals up to this entry have their outcome here and in the journal.
  update_number BIGINT NOT NULL,        -- Orders the sessions of a store by the latest change of last_entry.
  last_batch_entry BIGINT NOT NULL,     -- As last_entry, but without the seal and the closure.
  copy_id TEXT NOT NULL,                -- Of the store, when the session began. A later copy may lack its content.
  archive_store_id BIGINT NOT NULL,     -- Differs from store_id once that store is retired.
  archive_time BIGINT NOT NULL          -- Of the last check of its archive; 0 without one, and -1 if it is outdated.
);
CREATE INDEX IF NOT EXISTS sessions_by_archive ON sessions (archive_store_id, archive_time);
CREATE INDEX IF NOT EXISTS unclosed_sessions ON sessions (store_id) WHERE state <> 'closed';
CREATE INDEX IF NOT EXISTS sessions_by_recency ON sessions (store_id, update_number);

-- The proposals that are in progress. A new claim revokes the earlier ones of its file ID, but waits for a pinned one.
CREATE TABLE IF NOT EXISTS claims (
  session_id BIGINT NOT NULL,
  proposal_number BIGINT NOT NULL,
  claim_number BIGINT NOT NULL,
  tenant TEXT NOT NULL,
  file_id TEXT NOT NULL,
  product TEXT NOT NULL,
  attempt_id TEXT NOT NULL,             -- Empty for a cancellation.
  state TEXT NOT NULL CHECK (state IN ('active', 'pinned', 'revoked')),
  PRIMARY KEY (session_id, proposal_number)
) /* WITHOUT ROWID */;
CREATE INDEX IF NOT EXISTS claims_by_file ON claims (tenant, file_id);

-- The ledger. Rows are never deleted. `outcome` changes only to and from 'unresolved'.
CREATE TABLE IF NOT EXISTS files (
  file_number BIGINT PRIMARY KEY,       -- Ascending, so that only the index of file IDs gets random writes.
  store_id BIGINT NOT NULL,
  claim_number BIGINT NOT NULL,         -- With the file ID, names the proposal that won.
  session_id BIGINT NOT NULL,
  entry_number BIGINT NOT NULL,         -- The journal entry of the proposal, or 0 once an operator or a delivery confirms it.
  size BIGINT NOT NULL,
  accept_time BIGINT NOT NULL,
  release_time BIGINT NOT NULL,
  certificate_id BIGINT NOT NULL,
  tenant TEXT NOT NULL,
  file_id TEXT NOT NULL,
  outcome TEXT NOT NULL CHECK (outcome IN ('release', 'cancel', 'unresolved', 'lost')),
  attempt_id TEXT NOT NULL,             -- Part of the key of an S3 object.
  name TEXT NOT NULL,
  satellite TEXT NOT NULL,
  product TEXT NOT NULL,                -- Empty for a file that belongs to none.
  metadata TEXT NOT NULL,               -- A JSON object of strings.
  manifest_hash BYTEA NOT NULL,
  sha256 BYTEA NOT NULL,
  signature BYTEA NOT NULL,
  deadline BIGINT NOT NULL,             -- Negative if the file has none.
  reason TEXT NOT NULL                  -- Of the outcome 'cancel', whose time is release_time. Otherwise empty.
);
-- A lookup by file ID must repeat this condition, because an ID can be released again after a loss.
CREATE UNIQUE INDEX IF NOT EXISTS files_by_id ON files (tenant, file_id) WHERE outcome <> 'lost';
CREATE INDEX IF NOT EXISTS unresolved_files ON files (store_id) WHERE outcome = 'unresolved';
CREATE INDEX IF NOT EXISTS files_by_session ON files (session_id);

-- The releases that a restored, replaced or lost store lacked, although it has no record of their publication.
CREATE TABLE IF NOT EXISTS missing_files (file_number BIGINT PRIMARY KEY);

-- What `crossflow store copies` has set. The epoch records repeat it. The empty tenant is the fleet's default.
CREATE TABLE IF NOT EXISTS copy_counts (tenant TEXT PRIMARY KEY, copy_count BIGINT NOT NULL);

-- A proposal's content and journal record in another store than its own (catalog/copy_rows.hpp).
CREATE TABLE IF NOT EXISTS copies (
  tenant TEXT NOT NULL,
  file_id TEXT NOT NULL,
  attempt_id TEXT NOT NULL,             -- Part of the object's key. Empty in a row that only marks a file as degraded.
  store_id BIGINT NOT NULL,
  session_id BIGINT NOT NULL,
  origin_store_id BIGINT NOT NULL,      -- These two are those of the proposal. The claim is 0 in the state 'staging'.
  claim_number BIGINT NOT NULL,
  product TEXT NOT NULL,
  state TEXT NOT NULL CHECK (state IN ('staging', 'stored', 'degraded', 'single', 'orphaned', 'removed', 'obsolete')),
  due_time BIGINT,                      -- Of the next check. NULL once the content is no longer needed.
  absence_time BIGINT NOT NULL,         -- Since when the checks have not found the original, or 0.
  scrub_time BIGINT NOT NULL,           -- From when a check also hashes the content. 0 once a reader has found damage.
  PRIMARY KEY (tenant, file_id, attempt_id)
) /* WITHOUT ROWID */;
CREATE INDEX IF NOT EXISTS due_copies ON copies (due_time) WHERE due_time IS NOT NULL;
CREATE INDEX IF NOT EXISTS degraded_copies ON copies (tenant) WHERE state IN ('degraded', 'single');
CREATE INDEX IF NOT EXISTS orphaned_copies ON copies (tenant, file_id) WHERE state = 'orphaned';
CREATE INDEX IF NOT EXISTS copies_by_session ON copies (session_id);
CREATE INDEX IF NOT EXISTS copies_by_product ON copies (tenant, product) WHERE product <> '';

-- Up to which file the nodes have looked for releases with fewer copies than `copy_counts`. At most one row.
CREATE TABLE IF NOT EXISTS copy_scans (copy_counts TEXT NOT NULL, file_number BIGINT NOT NULL);

-- The releases that a ground node has hashed in a later copy of their store than their session's.
CREATE TABLE IF NOT EXISTS verified_files (file_number BIGINT PRIMARY KEY, store_version TEXT NOT NULL);

-- The missing or damaged journal entries that this catalog never had. Their files are unknown.
CREATE TABLE IF NOT EXISTS journal_gaps (
  entry_key TEXT PRIMARY KEY,
  session_id BIGINT NOT NULL,
  store_id BIGINT NOT NULL
);

-- The files that a recovery has found in a store with a journal gap, and not in the table `files`.
CREATE TABLE IF NOT EXISTS unlisted_files (
  tenant TEXT NOT NULL,
  file_id TEXT NOT NULL,
  store_id BIGINT NOT NULL,
  PRIMARY KEY (tenant, file_id)
);

-- The release log. A row is inserted in the transaction in which its file gets the outcome 'release'.
CREATE TABLE IF NOT EXISTS releases (
  tenant TEXT NOT NULL,                 -- Key columns come first, or integrity_check of SQLite 3.40 reports false NULLs.
  sequence BIGINT NOT NULL,             -- The tenant's MAX(sequence) + 1. A SEQUENCE object would leave gaps.
  file_number BIGINT NOT NULL UNIQUE,
  release_time BIGINT NOT NULL,
  size BIGINT NOT NULL,
  PRIMARY KEY (tenant, sequence)
) /* WITHOUT ROWID */;
CREATE INDEX IF NOT EXISTS releases_by_time ON releases (tenant, release_time, size);

-- The released markers of watches that a recovery has imported, and lists at its end.
CREATE TABLE IF NOT EXISTS deferred_markers (file_number BIGINT PRIMARY KEY);

-- A cursor is (epoch, sequence). It resumes after the minimum of its sequence and the last_sequence of later epochs.
-- A tenant without a row for one of `epochs` had no release at its start.
CREATE TABLE IF NOT EXISTS cursor_limits (
  tenant TEXT NOT NULL,
  epoch BIGINT NOT NULL,
  last_sequence BIGINT NOT NULL,        -- Before this epoch's recovery added releases.
  PRIMARY KEY (tenant, epoch)
);

-- Every tenant that has a row in `files`.
CREATE TABLE IF NOT EXISTS tenants (tenant TEXT PRIMARY KEY);

CREATE TABLE IF NOT EXISTS certificates (certificate_id BIGINT PRIMARY KEY, certificate BYTEA NOT NULL);

CREATE TABLE IF NOT EXISTS cancelled_products (
  tenant TEXT NOT NULL,
  product TEXT NOT NULL,
  session_id BIGINT NOT NULL,
  PRIMARY KEY (tenant, product, session_id)
);

-- A file of several segments. Losing these rows only makes the source send again.
CREATE TABLE IF NOT EXISTS uploads (
  upload_id BIGINT PRIMARY KEY,         -- Random. Names the staging directory or the object.
  tenant TEXT NOT NULL,
  file_id TEXT NOT NULL,
  staging_hash BYTEA,                   -- The manifest hash or the upload key. NULL once the upload is abandoned.
  store_id BIGINT NOT NULL,
  handle TEXT,                          -- The store's own ID. NULL until the store has the upload.
  size BIGINT NOT NULL,
  segment_bytes BIGINT NOT NULL,
  remaining_bytes BIGINT NOT NULL,      -- An estimate of the load that the upload has yet to put on its store.
  manifest BYTEA,
  lease_time BIGINT NOT NULL,
  UNIQUE (tenant, file_id, staging_hash)
);
CREATE INDEX IF NOT EXISTS uploads_by_store ON uploads (store_id);

-- New files avoid these stores, whose writes some node has seen stall. Only a hint.
CREATE TABLE IF NOT EXISTS stalled_stores (store_id BIGINT PRIMARY KEY, end_time BIGINT NOT NULL);

-- A row is inserted once its segment is durable. Each writer first writes the row of `uploads`, which serves as the lock.
CREATE TABLE IF NOT EXISTS segments (
  upload_id BIGINT NOT NULL,
  segment_index BIGINT NOT NULL,
  checksum BIGINT,                      -- For the read-back in a directory.
  sha256 BYTEA NOT NULL,
  hash_step BYTEA,                      -- The file's SHA-256 state before and after the segment.
  entity_tag TEXT NOT NULL,
  PRIMARY KEY (upload_id, segment_index)
) /* WITHOUT ROWID */;
