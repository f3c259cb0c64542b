-- The tables of deliveries and fleet operations. No journal can rebuild them.

CREATE TABLE IF NOT EXISTS documents (name TEXT PRIMARY KEY, version BIGINT NOT NULL, body BYTEA NOT NULL);
