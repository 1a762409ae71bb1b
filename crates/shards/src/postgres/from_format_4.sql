-- Upgrades the tables to format 5, in one transaction with functions.sql. No row of gavel.votes may be rewritten, since the id of
-- its prepared transaction is believed only while its xmin is unchanged.
ALTER TABLE gavel.shard ADD is_behind boolean NOT NULL DEFAULT false, ADD holder_started timestamptz,
    ADD identity bigint, ADD origin text, ALTER format SET DEFAULT 5;
ALTER TABLE gavel.settled ADD commits boolean, ADD written xid;

-- Earlier adapters recorded no decision before they ended a prepared transaction, so what has ended is taken as theirs.
-- A vote that is as old as its table came through a dump.
INSERT INTO gavel.settled
SELECT part, status = 'committed', xid(pg_current_xact_id())
FROM gavel.votes, pg_xact_status(CASE WHEN xmin = written THEN prepared::text::xid8 END) status
WHERE status <> 'in progress' AND written <> (SELECT xmin FROM pg_type WHERE oid = 'gavel.votes'::regtype);

DROP FUNCTION gavel.checkpoint, gavel.call_query, gavel.take_over;
UPDATE gavel.shard SET format = 5;
