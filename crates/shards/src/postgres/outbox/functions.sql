-- Enqueues a job if and only if the transaction commits, and returns its key.
CREATE OR REPLACE FUNCTION gavel.enqueue(
    queue text, payload jsonb, key text DEFAULT NULL,
    run_at timestamptz DEFAULT NULL, priority integer DEFAULT NULL,
    concurrency_key text DEFAULT NULL, concurrency_limit integer DEFAULT NULL,
    max_attempts integer DEFAULT NULL, timeout interval DEFAULT NULL, backoff interval DEFAULT NULL,
    at_most_once boolean DEFAULT NULL, traceparent text DEFAULT NULL
) RETURNS text LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
#variable_conflict use_variable
DECLARE
    bytes integer := length(convert_to(payload::text, 'UTF8'));
    -- These are UTF-8 in hex, since the database's encoding may lack the characters that are looked for.
    space text := '(20|c2a0|e19a80|e2808[0-9ab]|e280a[89f]|e2819f|e38080|efbbbf)';
    queue_hex text COLLATE "C" := encode(convert_to(queue, 'UTF8'), 'hex');
    names_hex text COLLATE "C" := encode(convert_to(concat(queue, key, concurrency_key), 'UTF8'), 'hex');
    bare_key text COLLATE "C" := regexp_replace(key COLLATE "C", '[.]job-[0-9]+$', '', 'i');
    -- The key of a schedule's tick.
    tick text COLLATE "C" := '^~0~[^@]+@[0-9]{4}-[0-9]{2}-[0-9]{2}T[0-9]{2}:[0-9]{2}:[0-9]{2}Z';
    mistake text := CASE
        WHEN queue IS NULL OR length(convert_to(queue, 'UTF8')) NOT BETWEEN 1 AND 128 OR queue_hex ~ ('^' || space || '|' || space || '$')
            THEN 'queue must be 1 to 128 bytes, with no space at either end'
        WHEN payload IS NULL THEN 'payload is NULL; give it a JSON value'
        WHEN bytes > 1048576 THEN 'payload may be at most 1048576 bytes as text, and is ' || bytes
        WHEN length(convert_to(key, 'UTF8')) NOT BETWEEN 1 AND 255 THEN 'key must be 1 to 255 bytes, or left out'
        WHEN length(convert_to(concurrency_key, 'UTF8')) NOT BETWEEN 1 AND 255 THEN 'concurrency_key must be 1 to 255 bytes'
        WHEN names_hex ~ '^(..)*([01]|7f|c2[89])'
            THEN 'queue, key and concurrency_key may have no control characters'
        WHEN key COLLATE "C" ~ '^~[0-9]+~' AND (key COLLATE "C" !~ tick OR key COLLATE "C" ~ (tick || '([.]retry)*$'))
            THEN 'a key that begins with a number between two ~ is reserved, unless it is the key of a tick with something added'
        WHEN bare_key ~* '^([0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12})$'
            OR (bare_key ~* '^0[0-9a-hjkmnp-tv-z]{25}$' AND bare_key !~ '^(000|[0-9]{26})')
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
    -- gavel.outbox_read knows it by its form.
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

-- Has a row that is refused or in doubt sent again, after those that wait. Returns whether there was such a row.
CREATE OR REPLACE FUNCTION gavel.resend(key text) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    UPDATE gavel.outbox o
    SET id = DEFAULT, state = 'waiting', error = NULL, settled_at = NULL,
        sends = CASE state WHEN 'in_doubt' THEN 0 ELSE sends END
    WHERE o.key = resend.key COLLATE "C" AND state IN ('refused', 'in_doubt');
    RETURN FOUND;
END $$;

