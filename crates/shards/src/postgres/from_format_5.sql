-- Upgrades the tables to format 6, in one transaction with functions.sql. Like from_format_4.sql, it rewrites no vote.
ALTER TABLE gavel.votes ADD context bytea;
DROP FUNCTION IF EXISTS gavel.checkpoint(text, bigint, text, bigint, bigint[], boolean[], bytea[], bytea[], bytea[], bigint[],
    bigint[], boolean[], boolean[], bigint[], boolean, bigint);
UPDATE gavel.shard SET format = 6;
