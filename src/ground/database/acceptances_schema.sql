-- The files that satellites have accepted, and that are not released (acceptances/acceptance_table.hpp). Times are Unix
-- microseconds. A row needs a backup while `revision` differs from `backup_stamp`. Each statement is idempotent.

CREATE TABLE IF NOT EXISTS acceptances (
  tenant TEXT NOT NULL,
  file_id TEXT NOT NULL,
  satellite TEXT NOT NULL,
  name TEXT NOT NULL,
  product TEXT NOT NULL,
  product_file_count BIGINT NOT NULL,   -- 0 if it is unknown.
  size BIGINT NOT NULL,
  accept_time BIGINT NOT NULL,
  deadline BIGINT NOT NULL,             -- Negative if the file has none.
  priority BIGINT NOT NULL,
  state TEXT NOT NULL,                  -- An open file's is the satellite's, or 'missing' if its spool lacks the file.
  failure_reason TEXT NOT NULL,
  stream_id BIGINT NOT NULL,            -- These two name the batch that has last reported the file.
  batch_number BIGINT NOT NULL,
  end_time BIGINT NOT NULL,             -- 0 while the file is open. Otherwise the state is files.reason, or 'lost'.
  is_event_due BIGINT NOT NULL,         -- No delivery has announced the end.
  revision BIGINT NOT NULL,             -- 0 while the satellite can report the file again.
  backup_stamp BIGINT NOT NULL,
  PRIMARY KEY (tenant, file_id, satellite)
) /* WITHOUT ROWID */;
-- PostgreSQL plans on empty tables, and would then scan a second index with this condition instead of using this one.
CREATE INDEX IF NOT EXISTS open_acceptances_by_batch ON acceptances (satellite, stream_id, batch_number, end_time)
  WHERE end_time = 0;                   -- With the last column, SQLite counts the open files without the table.
CREATE INDEX IF NOT EXISTS acceptances_by_product ON acceptances (tenant, product) WHERE product <> '';
CREATE INDEX IF NOT EXISTS unannounced_acceptances ON acceptances (tenant, end_time, file_id) WHERE is_event_due = 1;
CREATE INDEX IF NOT EXISTS unsaved_acceptances ON acceptances (tenant) WHERE backup_stamp <> revision;

CREATE TABLE IF NOT EXISTS satellite_reports (
  satellite TEXT PRIMARY KEY,
  stream_id BIGINT NOT NULL,            -- These four are from the latest batch.
  batch_number BIGINT NOT NULL,
  report_time BIGINT NOT NULL,
  unreported_count BIGINT NOT NULL,
  complete_time BIGINT NOT NULL,        -- Each file that it had accepted by then is in `acceptances` or `files`. Or 0.
  progress BYTEA NOT NULL,              -- An acceptances.Progress.
  is_silent BIGINT NOT NULL,
  revision BIGINT NOT NULL,
  backup_stamp BIGINT NOT NULL
);

-- The rows of `files` up to this one have been applied to `acceptances`.
CREATE TABLE IF NOT EXISTS acceptance_position (
  singleton BIGINT PRIMARY KEY CHECK (singleton = 1),
  file_number BIGINT NOT NULL
);
INSERT INTO acceptance_position VALUES (1, 0) ON CONFLICT DO NOTHING;
