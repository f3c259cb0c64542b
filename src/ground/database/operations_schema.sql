-- The tables of queries, deliveries and fleet operations. Each statement is idempotent.

-- Part 1: indexes that follow the release log (queries/release_index.hpp). Emptying all three tables rebuilds them.

CREATE TABLE IF NOT EXISTS index_positions (tenant TEXT PRIMARY KEY, sequence BIGINT NOT NULL);

CREATE TABLE IF NOT EXISTS release_terms (
  term BIGINT NOT NULL,                 -- A hash of the tenant, and of the satellite or one entry of the metadata.
  release_time BIGINT NOT NULL,
  sequence BIGINT NOT NULL,
  PRIMARY KEY (term, release_time, sequence)
) /* WITHOUT ROWID */;

CREATE TABLE IF NOT EXISTS usage_totals (
  tenant TEXT NOT NULL,
  period_length BIGINT NOT NULL,        -- A day or an hour.
  start_time BIGINT NOT NULL,
  totals BYTEA NOT NULL,                -- A usage.Totals.
  PRIMARY KEY (tenant, period_length, start_time)
);

CREATE INDEX IF NOT EXISTS unpublished_files ON files (tenant) WHERE outcome = 'unresolved' OR outcome = 'lost';

-- Part 2: state that no journal can rebuild. The stores have its backup (catalog/operations_backup.cpp, whose queries
-- repeat the conditions of the indexes unsaved_*).

CREATE TABLE IF NOT EXISTS backup_state (
  singleton BIGINT PRIMARY KEY CHECK (singleton = 1),
  last_number BIGINT NOT NULL,          -- This catalog has what the records up to this claim number hold.
  snapshot_number BIGINT NOT NULL,
  snapshot_hash TEXT NOT NULL,
  last_command_entry TEXT NOT NULL,     -- The name of the command log's last entry in a store's snapshot.
  layout TEXT NOT NULL                  -- The stores that had left or been adopted when each backup_stamp was last reset.
);
INSERT INTO backup_state VALUES (1, 0, 0, '', '', '') ON CONFLICT DO NOTHING;

CREATE TABLE IF NOT EXISTS delivery_tenants (
  tenant TEXT PRIMARY KEY,
  start_time BIGINT,                    -- The first run's --since. NULL if every run so far was refused.
  start_sequence BIGINT,                -- Up to here, releases before start_time are omitted.
  queued_sequence BIGINT                -- Of the last release that was passed. NULL until one follows start_time.
);

-- A restore takes back `releases` and these rows together, so a sequence number needs no epoch here.
CREATE TABLE IF NOT EXISTS deliveries (
  tenant TEXT NOT NULL,
  sequence BIGINT NOT NULL,
  file_id TEXT NOT NULL,
  product TEXT NOT NULL,
  store_id BIGINT NOT NULL,
  size_class BIGINT NOT NULL,
  queue TEXT CHECK (queue IN ('new', 'retry', 'removal')),
  ready_time BIGINT NOT NULL,           -- The release time in the queue 'removal', and otherwise 0.
  state TEXT NOT NULL CHECK (state IN ('waiting', 'staged', 'published', 'finished', 'abandoned')),
  repetition_count BIGINT NOT NULL,     -- Part of the webhook-id.
  destination TEXT NOT NULL,            -- These three name the copy that is in progress.
  path TEXT NOT NULL,
  handle TEXT NOT NULL,
  location TEXT,                        -- Where the file was last announced. NULL until then.
  backup_stamp BIGINT NOT NULL DEFAULT 0,
  PRIMARY KEY (tenant, sequence)
) /* WITHOUT ROWID */;
CREATE INDEX IF NOT EXISTS unsaved_deliveries ON deliveries (tenant, sequence)
  WHERE backup_stamp <> repetition_count * 4 + CASE WHEN queue IS NULL THEN 3 WHEN queue = 'removal' THEN 2
    WHEN state = 'published' THEN 4 ELSE 1 END;
CREATE INDEX IF NOT EXISTS delivery_queues ON deliveries (tenant, queue, store_id, size_class, ready_time, sequence)
  WHERE queue IS NOT NULL;
CREATE INDEX IF NOT EXISTS unannounced_deliveries ON deliveries (tenant, sequence)
  WHERE location IS NULL AND queue IS NOT NULL;
CREATE INDEX IF NOT EXISTS product_members ON deliveries (tenant, product) WHERE product <> '';

CREATE TABLE IF NOT EXISTS delivery_products (
  tenant TEXT NOT NULL,
  product TEXT NOT NULL,
  file_count BIGINT NOT NULL,           -- The largest that a delivered member states.
  arrival_count BIGINT NOT NULL,        -- At least the number of delivered members.
  checked_count BIGINT NOT NULL,        -- An arrival_count at which the product was incomplete.
  last_release_time BIGINT NOT NULL,
  event TEXT NOT NULL CHECK (event IN ('none', 'incomplete', 'completed')),
  backup_stamp BIGINT NOT NULL DEFAULT 0,
  PRIMARY KEY (tenant, product)
);
CREATE INDEX IF NOT EXISTS unsaved_products ON delivery_products (tenant, product)
  WHERE backup_stamp <> arrival_count * 4 + CASE event WHEN 'completed' THEN 3 WHEN 'incomplete' THEN 2 ELSE 1 END;
CREATE INDEX IF NOT EXISTS completable_products ON delivery_products (tenant, product)
  WHERE event <> 'completed' AND arrival_count >= file_count AND arrival_count > checked_count;
CREATE INDEX IF NOT EXISTS open_products ON delivery_products (tenant, last_release_time, product) WHERE event = 'none';

CREATE TABLE IF NOT EXISTS entitlements (
  slot_number BIGINT NOT NULL,          -- Unix time in units of 5 minutes.
  ground_node TEXT NOT NULL,
  nonce BIGINT NOT NULL,                -- Each process has rows of its own.
  record TEXT NOT NULL,                 -- As EntitlementGroups::encode_record() writes it.
  backup_stamp BIGINT NOT NULL DEFAULT 0,
  PRIMARY KEY (slot_number, ground_node, nonce)
);
CREATE INDEX IF NOT EXISTS unsaved_entitlements ON entitlements (slot_number) WHERE backup_stamp <> 1;

-- The logs of commands and policy, uploads for satellites, telemetry, and the mount points of destinations.
CREATE TABLE IF NOT EXISTS documents (name TEXT PRIMARY KEY, body BYTEA NOT NULL);
