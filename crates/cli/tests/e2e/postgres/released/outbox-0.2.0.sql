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

-- The relay's steps. Each is one transaction, which calls outbox_enter first, and leaves nothing in the session.

-- Has relays take turns, and notices a restore of the cluster.
CREATE FUNCTION gavel.outbox_enter(its_cluster text, its_lineage numeric) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    head gavel.outbox_relay;
    advice text := 'check --endpoints. To move for good, run UPDATE gavel.outbox_relay SET cluster = NULL';
BEGIN
    PERFORM pg_advisory_xact_lock(1734440549, 2);
    SELECT * INTO STRICT head FROM gavel.outbox_relay;
    IF head.cluster <> its_cluster THEN
        RAISE USING MESSAGE = 'this outbox belongs to the cluster ' || head.cluster || ', not ' || its_cluster, HINT = advice;
    ELSIF head.cluster IS NULL OR head.lineage < its_lineage THEN
        UPDATE gavel.outbox_relay SET cluster = its_cluster, lineage = its_lineage, generation = generation + 1,
            unchecked_at = 'infinity', unchecked_id = 0;
    ELSIF head.lineage > its_lineage THEN
        RAISE USING MESSAGE = 'the relay has reached a cluster that a restore has replaced', HINT = advice, ERRCODE = 'GV002';
    END IF;
END $$;

-- The oldest rows that are not deferred: at least one, if there is any.
CREATE FUNCTION gavel.outbox_oldest_fresh(most_rows integer, most_bytes integer) RETURNS text[] LANGUAGE plpgsql AS $$
BEGIN
    RETURN ARRAY(
        SELECT key FROM (
            SELECT key, payload_bytes, sum(payload_bytes) OVER (ORDER BY id) AS total FROM gavel.outbox
            WHERE state = 'waiting' AND NOT is_deferred ORDER BY id LIMIT most_rows
        ) oldest WHERE total <= greatest(most_bytes, payload_bytes));
END $$;

-- The oldest deferred rows of up to 16 queues, in equal shares, so that one which stays full holds up no other.
-- It passes over rows that wait for another queue's, or they could fill their own queue's share.
CREATE FUNCTION gavel.outbox_oldest_deferred(most_rows integer, most_bytes integer) RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
    queues text[] := ARRAY(
        WITH RECURSIVE found(name) AS (
            SELECT min(queue) FROM gavel.outbox WHERE is_deferred
            UNION ALL
            SELECT (SELECT min(queue) FROM gavel.outbox WHERE is_deferred AND queue > name) FROM found WHERE name IS NOT NULL
        ) SELECT name FROM found WHERE name IS NOT NULL ORDER BY random() LIMIT 16);
BEGIN
    RETURN ARRAY(
        SELECT key FROM unnest(queues) name, LATERAL (
            SELECT key, payload_bytes, sum(payload_bytes) OVER (ORDER BY id) AS total FROM gavel.outbox o
            WHERE is_deferred AND queue = name AND coalesce((
                SELECT ahead.queue = o.queue FROM gavel.outbox ahead
                WHERE ahead.is_deferred AND ahead.concurrency_key = o.concurrency_key ORDER BY ahead.id LIMIT 1), true)
            ORDER BY id LIMIT most_rows / greatest(cardinality(queues), 1)
        ) oldest WHERE total <= greatest(most_bytes / greatest(cardinality(queues), 1), payload_bytes));
END $$;

-- Records that some rows are about to be sent, and gives their keys. Null means that there is nothing to do.
-- It gives no payloads, since a relay that paused while it was being sent those would keep the others waiting.
CREATE FUNCTION gavel.outbox_claim(relay bigint, of_deferred boolean, most_rows integer, most_bytes integer)
RETURNS json LANGUAGE plpgsql AS $$
DECLARE
    head gavel.outbox_relay;
    lease_age numeric;
    keys text[];
    locked text[];
    blocked text[];
BEGIN
    SELECT * INTO STRICT head FROM gavel.outbox_relay;
    -- The clock may have been set back.
    lease_age := abs(extract(epoch FROM clock_timestamp() - head.held_at));
    IF head.holder <> relay AND lease_age < 2 THEN
        RETURN NULL;
    END IF;
    keys := CASE WHEN of_deferred THEN gavel.outbox_oldest_deferred(most_rows, most_bytes)
        ELSE gavel.outbox_oldest_fresh(most_rows, most_bytes) END;
    -- An open transaction may be deleting some. They wait for its end, as do those behind them in their concurrency keys.
    locked := ARRAY(
        WITH free AS (SELECT key FROM gavel.outbox WHERE key = ANY (keys) FOR NO KEY UPDATE SKIP LOCKED)
        SELECT unnest(keys) EXCEPT SELECT key FROM free);
    IF cardinality(locked) > 0 THEN
        keys := ARRAY(
            SELECT key FROM (
                SELECT key, bool_or(key IN (SELECT unnest(locked))) OVER line AS waits FROM gavel.outbox WHERE key = ANY (keys)
                WINDOW line AS (PARTITION BY concurrency_key, CASE WHEN concurrency_key IS NULL THEN id END ORDER BY id)
            ) chosen WHERE NOT waits);
    END IF;
    IF cardinality(keys) = 0 THEN
        -- Only a commit that hangs shows that an idle primary's synchronous standby has been promoted.
        UPDATE gavel.outbox_relay SET holder = NULL, held_at = clock_timestamp() WHERE lease_age IS NULL OR lease_age > 2;
        RETURN NULL;
    ELSIF head.holder IS DISTINCT FROM relay OR lease_age > 0.5 THEN
        UPDATE gavel.outbox_relay SET holder = relay, held_at = clock_timestamp();
    END IF;

    -- No row may overtake a deferred one of its concurrency key.
    IF (SELECT min(concurrency_key) FROM gavel.outbox WHERE is_deferred) IS NOT NULL THEN
        blocked := ARRAY(
            WITH chosen AS MATERIALIZED (SELECT key, id, concurrency_key FROM gavel.outbox WHERE key = ANY (keys)),
            lines AS MATERIALIZED (SELECT concurrency_key, array_agg(id) ids, array_agg(key) members FROM chosen GROUP BY 1)
            SELECT member.key FROM lines, LATERAL (
                SELECT id FROM gavel.outbox o
                WHERE is_deferred AND o.concurrency_key = lines.concurrency_key AND id <> ALL (ids) ORDER BY id LIMIT 1
            ) left_out, LATERAL (SELECT * FROM unnest(ids, members) m(id, key) WHERE m.id > left_out.id OFFSET 0) member);
        UPDATE gavel.outbox SET is_deferred = true, error = 'it waits for an earlier row with its concurrency key'
        WHERE key = ANY (blocked) AND NOT is_deferred;
        keys := ARRAY(SELECT unnest(keys) EXCEPT SELECT unnest(blocked));
    END IF;

    UPDATE gavel.outbox SET sends = sends + 1, generation = CASE sends WHEN 0 THEN head.generation ELSE generation END
    WHERE key = ANY (keys);
    RETURN to_json(keys);
END $$;

CREATE FUNCTION gavel.outbox_read(keys json) RETURNS json LANGUAGE plpgsql AS $$
BEGIN
    RETURN (
        WITH claimed AS MATERIALIZED (
            SELECT id, key, state, sends, queue, payload, priority, concurrency_key, concurrency_limit, max_attempts,
                at_most_once, traceparent,
                CASE WHEN run_at > 'epoch' THEN ceil(extract(epoch FROM run_at) * 1000) END AS run_at_ms,
                ceil(extract(epoch FROM timeout) * 1000) AS timeout_ms, ceil(extract(epoch FROM backoff) * 1000) AS backoff_ms,
                generation <> (SELECT generation FROM gavel.outbox_relay) AS was_sent_elsewhere
            FROM gavel.outbox WHERE key = ANY (ARRAY(SELECT json_array_elements_text(keys)))
        ) SELECT coalesce(json_agg(claimed), '[]') FROM claimed WHERE state = 'waiting' AND sends > 0);
END $$;

-- Records what became of one send of each row. Another relay may have settled the row meanwhile.
CREATE FUNCTION gavel.outbox_record(reports json) RETURNS json LANGUAGE plpgsql AS $$
BEGIN
    UPDATE gavel.outbox o SET
        state = CASE WHEN fate IN ('deferred', 'unsent') THEN state ELSE fate END,
        settled_at = CASE WHEN fate NOT IN ('deferred', 'unsent') THEN now() END,
        is_deferred = fate = 'deferred' OR (fate = 'unsent' AND is_deferred),
        sends = CASE fate WHEN 'relayed' THEN sends ELSE greatest(sends - 1, 0) END,
        generation = CASE fate WHEN 'relayed' THEN (SELECT generation FROM gavel.outbox_relay) ELSE generation END,
        error = report.error
    FROM json_to_recordset(reports) report(id bigint, key text, fate text, error text)
    WHERE (o.key, o.id) = (report.key, report.id) AND CASE fate WHEN 'relayed' THEN state <> fate ELSE state = 'waiting' END;
    RETURN NULL;
END $$;

-- The newest rows that went to an earlier generation, and have not been looked for in this one.
CREATE FUNCTION gavel.outbox_unchecked(most_rows integer) RETURNS json LANGUAGE plpgsql AS $$
DECLARE
    head gavel.outbox_relay;
    page json;
BEGIN
    SELECT * INTO STRICT head FROM gavel.outbox_relay;
    SELECT json_agg(newest ORDER BY settled_at DESC, id DESC) INTO page FROM (
        SELECT key, settled_at, id FROM gavel.outbox
        WHERE state = 'relayed' AND (settled_at, id) < (head.unchecked_at, head.unchecked_id) AND generation <> head.generation
            AND head.unchecked_at IS NOT NULL
        ORDER BY settled_at DESC, id DESC LIMIT most_rows
    ) newest;
    UPDATE gavel.outbox_relay SET unchecked_at = NULL WHERE page IS NULL AND unchecked_at IS NOT NULL;
    RETURN coalesce(page, '[]');
END $$;

CREATE FUNCTION gavel.outbox_checked(last_at timestamptz, last_id bigint, missing json) RETURNS json LANGUAGE plpgsql AS $$
BEGIN
    UPDATE gavel.outbox SET state = 'in_doubt', error = 'it was relayed, and the restored cluster has no record of it'
    WHERE key = ANY (ARRAY(SELECT json_array_elements_text(missing)))
        AND CASE state WHEN 'relayed' THEN generation <> (SELECT generation FROM gavel.outbox_relay) END;
    UPDATE gavel.outbox_relay SET unchecked_at = last_at, unchecked_id = last_id
    WHERE (last_at, last_id) < (unchecked_at, unchecked_id);
    RETURN NULL;
END $$;

-- Deletes old relayed rows, unless they may yet prove to be in doubt. Gives their number.
CREATE FUNCTION gavel.outbox_prune(keep interval, most_rows integer) RETURNS json LANGUAGE plpgsql AS $$
DECLARE
    keys text[] := ARRAY(
        SELECT key FROM gavel.outbox
        WHERE state = 'relayed' AND settled_at < now() - keep AND (SELECT unchecked_at IS NULL FROM gavel.outbox_relay)
        ORDER BY settled_at LIMIT most_rows FOR UPDATE SKIP LOCKED);
BEGIN
    DELETE FROM gavel.outbox WHERE key = ANY (keys);
    RETURN to_json(cardinality(keys));
END $$;

-- Each count stops at most_rows, so that a backlog does not slow its own relaying.
CREATE FUNCTION gavel.outbox_counts(most_rows integer) RETURNS json LANGUAGE plpgsql AS $$
BEGIN
    RETURN (
        SELECT json_build_object(
            'waiting', least(count(*), most_rows),
            'oldest_wait', coalesce(extract(epoch FROM clock_timestamp() - min(created_at)), 0),
            'refused', (SELECT count(*) FROM (SELECT FROM gavel.outbox WHERE state = 'refused' LIMIT most_rows) found),
            'in_doubt', (SELECT count(*) FROM (SELECT FROM gavel.outbox WHERE state = 'in_doubt' LIMIT most_rows) found),
            'is_checking', (SELECT unchecked_at IS NOT NULL FROM gavel.outbox_relay))
        FROM (
            (SELECT created_at FROM gavel.outbox WHERE state = 'waiting' AND NOT is_deferred ORDER BY id LIMIT most_rows)
            UNION ALL (SELECT created_at FROM gavel.outbox WHERE is_deferred ORDER BY queue, id LIMIT most_rows)
        ) waiting);
END $$;
