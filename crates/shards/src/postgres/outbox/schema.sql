-- Gavel's outbox: its tables, and the functions that people call. Run all of this in one transaction.
-- It has no percent sign, and no colon before a word, since migration tools take those for parameters.
DO $$ BEGIN
    -- IF NOT EXISTS would need the right to create a schema even when there is one.
    IF to_regnamespace('gavel') IS NULL THEN CREATE SCHEMA gavel; END IF;
END $$;

CREATE TABLE gavel.outbox (
    -- Only for order. Commits arrive out of it, so rows are found by their state.
    id                bigint GENERATED ALWAYS AS IDENTITY,
    key               text COLLATE "C" PRIMARY KEY,
    -- waiting, relayed, refused or in_doubt.
    state             text NOT NULL DEFAULT 'waiting',
    error             text,
    created_at        timestamptz NOT NULL DEFAULT clock_timestamp(),
    -- When it stopped waiting.
    settled_at        timestamptz,

    queue             text COLLATE "C" NOT NULL,
    payload           jsonb NOT NULL,
    payload_bytes     integer NOT NULL,
    run_at            timestamptz,
    priority          integer NOT NULL,
    concurrency_key   text COLLATE "C",
    concurrency_limit integer,
    max_attempts      integer,
    timeout           interval,
    backoff           interval,
    at_most_once      boolean NOT NULL,
    traceparent       text,

    -- It waits apart, so that it holds up no other: its queue was full, or an earlier row of its concurrency key is here.
    is_deferred       boolean NOT NULL DEFAULT false,
    -- How many of its sends may have taken effect, and the generation that they went to.
    sends             integer NOT NULL DEFAULT 0,
    generation        integer
);
CREATE INDEX outbox_fresh ON gavel.outbox (id) WHERE state = 'waiting' AND NOT is_deferred;
CREATE INDEX outbox_deferred ON gavel.outbox (queue, id) WHERE is_deferred;
CREATE INDEX outbox_deferred_keys ON gavel.outbox (concurrency_key, id) WHERE is_deferred AND concurrency_key IS NOT NULL;
CREATE INDEX outbox_relayed ON gavel.outbox (settled_at, id) WHERE state = 'relayed';
CREATE INDEX outbox_stopped ON gavel.outbox (state) WHERE state IN ('refused', 'in_doubt');

-- One row.
CREATE TABLE gavel.outbox_relay (
    format       integer PRIMARY KEY DEFAULT 1,
    -- Where rows go. Each restore of that cluster, and each move to another, begins a generation.
    cluster      text,
    lineage      numeric,
    generation   integer NOT NULL DEFAULT 0,
    -- Relayed rows before this (settled_at, id) have yet to be looked for in this generation's cluster.
    unchecked_at timestamptz,
    unchecked_id bigint,
    -- A lease, which only spares several relays from doing the same work.
    holder       bigint,
    held_at      timestamptz
);
INSERT INTO gavel.outbox_relay DEFAULT VALUES;

-- Enqueues a job if and only if the transaction commits, and returns its key.
CREATE FUNCTION gavel.enqueue(
    queue text, payload jsonb, key text DEFAULT NULL,
    run_at timestamptz DEFAULT NULL, priority integer DEFAULT NULL,
    concurrency_key text DEFAULT NULL, concurrency_limit integer DEFAULT NULL,
    max_attempts integer DEFAULT NULL, timeout interval DEFAULT NULL, backoff interval DEFAULT NULL,
    at_most_once boolean DEFAULT NULL, traceparent text DEFAULT NULL
) RETURNS text LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
#variable_conflict use_variable
DECLARE
    bytes integer := length(convert_to(payload::text, 'UTF8'));
    mistake text := CASE
        WHEN queue IS NULL OR length(convert_to(queue, 'UTF8')) NOT BETWEEN 1 AND 128 OR queue <> btrim(queue)
            THEN 'queue must be 1 to 128 bytes, with no space at either end'
        WHEN payload IS NULL THEN 'payload is NULL; give it a JSON value'
        WHEN bytes > 1048576 THEN 'payload may be at most 1048576 bytes as text, and is ' || bytes
        WHEN length(convert_to(key, 'UTF8')) NOT BETWEEN 1 AND 255 THEN 'key must be 1 to 255 bytes, or left out'
        WHEN length(convert_to(concurrency_key, 'UTF8')) NOT BETWEEN 1 AND 255 THEN 'concurrency_key must be 1 to 255 bytes'
        WHEN concat(queue, key, concurrency_key) COLLATE "C" ~ '[\x01-\x1f\x7f]'
            THEN 'queue, key and concurrency_key may have no control characters'
        WHEN key COLLATE "C" ~ '^~[0-9]+~' THEN 'a key that begins with a number between two ~ is reserved'
        WHEN key COLLATE "C" ~* '^([0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}|(?!000|[0-9]{26})0[0-9a-hjkmnp-tv-z]{25})([.]job-[0-9]+)?$'
            THEN 'key is a UUIDv7 or a ULID, which could expire while the row waits; give it a prefix, such as order-'
        WHEN run_at >= '3000-01-01Z' THEN 'run_at must be before the year 3000'
        WHEN concurrency_limit IS NOT NULL AND concurrency_key IS NULL THEN 'concurrency_limit needs a concurrency_key'
        WHEN concurrency_limit < 1 THEN 'concurrency_limit must be at least 1'
        WHEN max_attempts < 1 THEN 'max_attempts must be at least 1'
        WHEN max_attempts > 1 AND at_most_once THEN 'an at_most_once job has one attempt; leave out max_attempts'
        WHEN extract(epoch FROM timeout) NOT BETWEEN 0.001 AND 316224000 THEN 'timeout must be from 1 ms to ten years'
        WHEN extract(epoch FROM backoff) NOT BETWEEN 0 AND 316224000 THEN 'backoff must be from 0 to ten years'
        WHEN length(convert_to(traceparent, 'UTF8')) > 255 THEN 'traceparent may be at most 255 bytes'
    END;
BEGIN
    IF mistake IS NOT NULL THEN
        RAISE invalid_parameter_value USING MESSAGE = 'gavel.enqueue: ' || mistake;
    END IF;
    -- The cluster sees no time in this key, so it never expires. The time only keeps new keys together in the index.
    key := coalesce(key, 'outbox-' || to_hex((date_part('epoch', clock_timestamp()) * 1000)::bigint) || '-'
        || replace(gen_random_uuid()::text, '-', ''));
    priority := coalesce(priority, 0);
    at_most_once := coalesce(at_most_once, false);

    INSERT INTO gavel.outbox (key, queue, payload, payload_bytes, run_at, priority, concurrency_key, concurrency_limit,
        max_attempts, timeout, backoff, at_most_once, traceparent)
    VALUES (key, queue, payload, bytes, run_at, priority, concurrency_key, concurrency_limit,
        max_attempts, timeout, backoff, at_most_once, traceparent)
    ON CONFLICT DO NOTHING;
    IF FOUND THEN
        RETURN key;
    END IF;

    IF EXISTS (
        SELECT FROM gavel.outbox o WHERE o.key = key COLLATE "C"
            AND (o.queue, o.payload, o.priority, o.concurrency_key, o.concurrency_limit, o.max_attempts, o.timeout,
                o.backoff, o.at_most_once)
            IS DISTINCT FROM (queue COLLATE "C", payload, priority, concurrency_key COLLATE "C", concurrency_limit,
                max_attempts, timeout, backoff, at_most_once)
    ) THEN
        RAISE unique_violation USING MESSAGE = 'gavel.enqueue: key ' || quote_literal(key) || ' is on record for a different job';
    END IF;
    RETURN key;
END $$;
REVOKE ALL ON FUNCTION gavel.enqueue FROM PUBLIC;

-- Has a row that is refused or in doubt sent again. Returns whether there was such a row.
CREATE FUNCTION gavel.resend(key text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    UPDATE gavel.outbox o
    SET state = 'waiting', error = NULL, settled_at = NULL, sends = CASE state WHEN 'in_doubt' THEN 0 ELSE sends END
    WHERE o.key = resend.key COLLATE "C" AND state IN ('refused', 'in_doubt');
    RETURN FOUND;
END $$;

