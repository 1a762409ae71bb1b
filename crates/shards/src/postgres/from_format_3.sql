-- Upgrades the tables to format 4, in one transaction with from_format_4.sql, and like that rewrites no vote.
ALTER TABLE gavel.shard ADD receipts bigint[] NOT NULL DEFAULT '{0,0,0,0}', DROP single, REPLICA IDENTITY FULL;
ALTER TABLE gavel.votes ADD retryable boolean NOT NULL DEFAULT false, ADD truncated boolean;
