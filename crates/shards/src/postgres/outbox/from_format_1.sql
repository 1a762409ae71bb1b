-- Upgrades the outbox to format 2, in one transaction with from_format_2.sql.
SELECT pg_advisory_xact_lock(1734440549, 2);
-- Waiting, as for a pg_dump, would hold up the relays that are running.
LOCK gavel.outbox_relay NOWAIT;
ALTER TABLE gavel.outbox_relay ADD identity numeric, ADD swept_at timestamptz, ADD swept_id bigint, ADD loaded_index oid,
    ALTER format SET DEFAULT 2;
UPDATE gavel.outbox_relay SET format = 2;
-- Without the first, an older relay that is still running can take no step.
DROP FUNCTION gavel.outbox_enter, gavel.outbox_oldest_fresh, gavel.outbox_read, gavel.outbox_unchecked, gavel.outbox_checked;
