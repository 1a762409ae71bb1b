-- Upgrades the tables, in one transaction with functions.sql. No row of gavel.votes may be rewritten, since the id of
-- its prepared transaction is believed only while its xmin is unchanged.
ALTER TABLE gavel.shard ADD receipts bigint[] NOT NULL DEFAULT '{0,0,0,0}', ALTER format SET DEFAULT 4,
    DROP single, REPLICA IDENTITY FULL;
ALTER TABLE gavel.votes ADD retryable boolean NOT NULL DEFAULT false, ADD truncated boolean;
DROP FUNCTION gavel.checkpoint;
UPDATE gavel.shard SET format = 4;
