-- Upgrades the outbox, in one transaction with functions.sql and relay.sql. It takes no lock that gavel.enqueue needs.
SELECT pg_advisory_xact_lock(1734440549, 2);
ALTER TABLE gavel.outbox_relay ADD identity numeric, ADD made_at timestamptz DEFAULT now(), ALTER format SET DEFAULT 2;
UPDATE gavel.outbox_relay SET format = 2, made_at = NULL;
-- Without the first, an older relay that is still running can take no step.
DROP FUNCTION gavel.outbox_enter, gavel.outbox_oldest_fresh, gavel.outbox_read, gavel.outbox_unchecked;
