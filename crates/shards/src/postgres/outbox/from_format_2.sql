-- Upgrades the outbox, in one transaction with functions.sql and relay.sql. It rewrites no row.
-- An autovacuum gives way only to one who has waited for deadlock_timeout. This wait holds up no caller and no relay.
SELECT set_config('lock_timeout', (setting::integer + 1000)::text, true) FROM pg_settings WHERE name = 'deadlock_timeout';
LOCK gavel.outbox IN SHARE UPDATE EXCLUSIVE MODE;
SELECT pg_advisory_xact_lock(1734440549, 2);
-- Waiting, as for a pg_dump, would hold up the relays that are running.
LOCK gavel.outbox_relay NOWAIT;
-- Callers of gavel.enqueue queue behind this lock, so it is not awaited for long. NOWAIT would never get a busy table.
SET LOCAL lock_timeout = '500ms';
ALTER TABLE gavel.outbox ADD send_key text COLLATE "C";
ALTER TABLE gavel.outbox_relay ALTER format SET DEFAULT 3;
UPDATE gavel.outbox_relay SET format = 3;
-- Without it, an older relay that is still running can send nothing.
DROP FUNCTION gavel.outbox_claim;
