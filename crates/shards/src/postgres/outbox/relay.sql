-- The relay's steps. Each is one transaction, which calls outbox_enter first, and leaves nothing in the session.
-- A relay names a row by the bytes of its key, in hex, since in some encodings text does not survive a trip through UTF-8.

CREATE OR REPLACE FUNCTION gavel.outbox_key(key_hex text) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT convert_from(decode(key_hex, 'hex'), getdatabaseencoding())
$$;

-- Has relays take turns, waits for the end of a dump's load, and notices a restore of the cluster.
CREATE OR REPLACE FUNCTION gavel.outbox_enter(its_cluster text, its_identity numeric, its_lineage numeric, is_drill boolean)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    head gavel.outbox_relay;
    advice text := 'check --endpoints. To move for good, run UPDATE gavel.outbox_relay SET cluster = NULL';
    own_index oid;
BEGIN
    PERFORM pg_advisory_xact_lock(1734440549, 2);
    SELECT * INTO head FROM gavel.outbox_relay;
    IF NOT FOUND THEN
        RAISE 'gavel.outbox_relay has been emptied' USING ERRCODE = 'GV003';
    END IF;

    -- A job's handler must find its rows. A dump makes its indexes after all rows, unless pg_restore loads it in parallel.
    SELECT indexrelid INTO own_index FROM pg_index WHERE indrelid = to_regclass('gavel.outbox_relay') AND indisprimary;
    IF (head.loaded_index = own_index) IS NOT TRUE THEN
        IF own_index IS NULL OR EXISTS (
            SELECT FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'pg_restore'
        ) THEN
            RAISE 'a dump is being loaded into this database' USING ERRCODE = 'GV003';
        END IF;
        UPDATE gavel.outbox_relay SET loaded_index = own_index;
    END IF;

    IF head.cluster <> its_cluster THEN
        RAISE USING MESSAGE = 'this outbox belongs to the cluster ' || head.cluster || ', not ' || its_cluster, HINT = advice;
    -- A drill is never the cluster that an outbox was relayed to before it knew identities.
    ELSIF head.cluster = its_cluster AND coalesce(head.identity <> its_identity, is_drill) THEN
        RAISE USING MESSAGE = 'this outbox belongs to another cluster named ' || its_cluster || ', and this is a new one or a drill',
            HINT = advice;
    ELSIF head.cluster IS NULL OR head.lineage < its_lineage THEN
        -- At random, since rows from a dump have the generations of another outbox.
        UPDATE gavel.outbox_relay SET cluster = its_cluster, lineage = its_lineage, generation = 1e6 + random() * 2e9,
            unchecked_at = 'infinity', unchecked_id = 0,
            identity = coalesce(its_identity, CASE WHEN head.cluster IS NOT NULL THEN head.identity END);
    ELSIF head.lineage > its_lineage THEN
        RAISE USING MESSAGE = 'the relay has reached a cluster that a restore has replaced', HINT = advice, ERRCODE = 'GV002';
    ELSIF head.identity IS NULL AND its_identity IS NOT NULL THEN
        UPDATE gavel.outbox_relay SET identity = its_identity;
    END IF;
END $$;

-- The oldest rows after an id that are not deferred: at least one, if there is any.
CREATE OR REPLACE FUNCTION gavel.outbox_oldest_fresh(after_id bigint, most_rows integer, most_bytes integer)
RETURNS text[] LANGUAGE plpgsql AS $$
BEGIN
    RETURN ARRAY(
        SELECT key FROM (
            SELECT key, payload_bytes, sum(payload_bytes) OVER (ORDER BY id) AS total FROM gavel.outbox
            WHERE state = 'waiting' AND NOT is_deferred AND id > after_id ORDER BY id LIMIT most_rows
        ) oldest WHERE total <= greatest(most_bytes, payload_bytes));
END $$;

-- The oldest deferred rows of up to 16 queues, in equal shares, so that one which stays full holds up no other.
-- It passes over rows that are locked, or wait for one that is or for another queue's, or they could fill their own queue's share.
-- A concurrency key's rows for other queues go in the share of its first, or a line of several queues would go a row at a time.
CREATE OR REPLACE FUNCTION gavel.outbox_oldest_deferred(most_rows integer, most_bytes integer) RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
    queues text[] := ARRAY(
        WITH RECURSIVE found(name) AS (
            SELECT min(queue) FROM gavel.outbox WHERE is_deferred
            UNION ALL
            SELECT (SELECT min(queue) FROM gavel.outbox WHERE is_deferred AND queue > name) FROM found WHERE name IS NOT NULL
        ) SELECT name FROM found WHERE name IS NOT NULL ORDER BY random() LIMIT 16);
    share integer := most_rows / greatest(cardinality(queues), 1);
BEGIN
    RETURN ARRAY(
        SELECT key FROM unnest(queues) name, LATERAL (
            WITH free AS MATERIALIZED (
                SELECT id, key, payload_bytes, concurrency_key FROM gavel.outbox o
                WHERE is_deferred AND queue = name AND (concurrency_key IS NULL OR queue = (
                    SELECT queue FROM gavel.outbox WHERE key = (
                        SELECT key FROM gavel.outbox ahead
                        WHERE ahead.is_deferred AND ahead.concurrency_key = o.concurrency_key ORDER BY ahead.id LIMIT 1)
                    FOR NO KEY UPDATE SKIP LOCKED))
                ORDER BY id LIMIT share FOR NO KEY UPDATE SKIP LOCKED
            ), lines AS MATERIALIZED (
                SELECT concurrency_key, max(id) AS last_id, share / count(*) OVER () + 1 AS most
                FROM free WHERE concurrency_key IS NOT NULL GROUP BY 1 HAVING count(*) > 1
            ) SELECT key, payload_bytes, sum(payload_bytes) OVER (ORDER BY id) AS total FROM (
                SELECT id, key, payload_bytes FROM free
                UNION ALL SELECT other.* FROM lines, LATERAL (
                    SELECT id, key, payload_bytes FROM gavel.outbox o
                    WHERE is_deferred AND o.concurrency_key = lines.concurrency_key AND id < last_id AND queue <> name
                    ORDER BY id LIMIT most) other
                ORDER BY id LIMIT share
            ) chosen
        ) oldest WHERE total <= greatest(most_bytes / greatest(cardinality(queues), 1), payload_bytes));
END $$;

CREATE OR REPLACE FUNCTION gavel.outbox_read(keys text[]) RETURNS json LANGUAGE plpgsql AS $$
BEGIN
    RETURN (
        SELECT coalesce(json_agg(chosen ORDER BY settled_at, id), '[]') FROM (
            SELECT id, key, encode(convert_to(key, getdatabaseencoding()), 'hex') AS key_hex, settled_at, sends, queue,
                send_key, key ~ '^outbox-[0-9a-f]{11}-[0-9a-f]{12}4[0-9a-f]{3}[89ab][0-9a-f]{15}$' AS has_random_key,
                payload::text, priority, concurrency_key, concurrency_limit, max_attempts, at_most_once, traceparent,
                CASE WHEN run_at > 'epoch' THEN ceil(extract(epoch FROM run_at) * 1000) END AS run_at_ms,
                ceil(extract(epoch FROM timeout) * 1000) AS timeout_ms, ceil(extract(epoch FROM backoff) * 1000) AS backoff_ms,
                generation <> (SELECT generation FROM gavel.outbox_relay) AS was_sent_elsewhere
            FROM gavel.outbox WHERE key = ANY (keys)
        ) chosen);
END $$;

-- Locks the rows that are free, and gives their keys. An open transaction may be deleting the others, and no step may
-- wait for that.
CREATE OR REPLACE FUNCTION gavel.outbox_lock(keys text[]) RETURNS text[] LANGUAGE plpgsql AS $$
BEGIN
    RETURN ARRAY(SELECT key FROM gavel.outbox WHERE key = ANY (keys) FOR NO KEY UPDATE SKIP LOCKED);
END $$;

-- Records that some rows are about to be sent, and gives them, oldest first. Null means that there is nothing to do.
CREATE OR REPLACE FUNCTION gavel.outbox_claim(
    relay bigint, of_deferred boolean, most_rows integer, most_bytes integer, batch_bytes integer
) RETURNS json LANGUAGE plpgsql AS $$
DECLARE
    claim text;
    head gavel.outbox_relay;
    lease_age numeric;
    keys text[];
    after_id bigint := 0;
    page text[];
    locked text[];
    locked_lines text[];
    blocked text[];
BEGIN
    SELECT * INTO STRICT head FROM gavel.outbox_relay;
    -- The clock may have been set back.
    lease_age := abs(extract(epoch FROM clock_timestamp() - head.held_at));
    IF head.holder <> relay AND lease_age < 2 THEN
        RETURN NULL;
    END IF;
    LOOP
        page := CASE WHEN of_deferred THEN gavel.outbox_oldest_deferred(most_rows, most_bytes)
            ELSE gavel.outbox_oldest_fresh(after_id, most_rows, most_bytes) END;
        keys := gavel.outbox_lock(page);
        EXIT WHEN cardinality(page) = 0 OR (cardinality(keys) = cardinality(page) AND after_id = 0);
        -- Rows that are locked wait, as do those behind them in their concurrency keys.
        locked := ARRAY(SELECT unnest(page) EXCEPT SELECT unnest(keys));
        keys := ARRAY(
            SELECT key FROM (
                SELECT key, bool_or(key IN (SELECT unnest(locked)) OR concurrency_key IN (SELECT unnest(locked_lines))) OVER line AS waits
                FROM gavel.outbox WHERE key = ANY (page)
                WINDOW line AS (PARTITION BY concurrency_key, CASE WHEN concurrency_key IS NULL THEN id END ORDER BY id)
            ) chosen WHERE waits IS NOT TRUE);
        EXIT WHEN cardinality(keys) > 0 OR of_deferred;
        SELECT coalesce(max(id), after_id), locked_lines || array_agg(DISTINCT concurrency_key) INTO after_id, locked_lines
        FROM gavel.outbox WHERE key = ANY (page);
    END LOOP;
    -- Each page had a snapshot of its own, so a row may have been committed among those that were passed.
    IF after_id > 0 AND cardinality(keys) > 0 THEN
        keys := ARRAY(
            SELECT key FROM (
                SELECT key, id, concurrency_key, min(id) OVER (PARTITION BY concurrency_key) AS first_id FROM (
                    SELECT key, id, concurrency_key FROM gavel.outbox WHERE key = ANY (keys)
                    UNION ALL SELECT key, id, concurrency_key FROM gavel.outbox
                    WHERE state = 'waiting' AND NOT is_deferred AND id <= after_id AND concurrency_key IS NOT NULL
                ) seen
            ) lines WHERE id > after_id AND (concurrency_key IS NULL OR first_id > after_id));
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

    -- At random, so that neither another database nor a restored copy of this one has the same send keys.
    claim := 'outbox-' || replace(gen_random_uuid()::text, '-', '');
    UPDATE gavel.outbox o SET sends = sends + 1, generation = CASE sends WHEN 0 THEN head.generation ELSE generation END,
        send_key = CASE sends WHEN 0 THEN concat_ws('-', claim, batch, id) ELSE send_key END
    FROM (
        SELECT key, sum(payload_bytes) OVER (ORDER BY id) / batch_bytes AS batch FROM gavel.outbox WHERE key = ANY (keys)
    ) claimed WHERE o.key = claimed.key;
    RETURN gavel.outbox_read(keys);
END $$;

-- Records what became of one send of each row. Another relay may have settled the row meanwhile.
-- A row that is locked goes on counting its send, and is sent again if it stays.
CREATE OR REPLACE FUNCTION gavel.outbox_record(reports json) RETURNS json LANGUAGE plpgsql AS $$
DECLARE
    keys text[] := ARRAY(SELECT gavel.outbox_key(key_hex) FROM json_to_recordset(reports) report(key_hex text));
    locked text[] := ARRAY(SELECT unnest(keys) EXCEPT SELECT unnest(gavel.outbox_lock(keys)));
BEGIN
    UPDATE gavel.outbox o SET
        state = CASE WHEN fate IN ('deferred', 'unsent', 'unknown') THEN state ELSE fate END,
        settled_at = CASE WHEN fate NOT IN ('deferred', 'unsent', 'unknown') THEN now() END,
        is_deferred = fate = 'deferred' OR (fate IN ('unsent', 'unknown') AND is_deferred),
        sends = CASE WHEN fate IN ('relayed', 'unknown') THEN sends ELSE greatest(sends - 1, 0) END,
        generation = CASE fate WHEN 'relayed' THEN (SELECT generation FROM gavel.outbox_relay) ELSE generation END,
        error = report.error
    FROM json_to_recordset(reports) report(id bigint, key_hex text, fate text, error text)
    WHERE (o.key, o.id) = (gavel.outbox_key(key_hex), report.id) AND o.key <> ALL (locked)
        AND CASE fate WHEN 'relayed' THEN state <> fate ELSE state = 'waiting' END;
    RETURN NULL;
END $$;

-- A dump can bring rows of another generation at any time. This looks for one among the newest relayed rows, and in the
-- next page of all the others, and begins a check if it finds one.
CREATE OR REPLACE FUNCTION gavel.outbox_sweep(most_rows integer) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    head gavel.outbox_relay;
    page record;
BEGIN
    SELECT * INTO STRICT head FROM gavel.outbox_relay;
    SELECT count(*) = most_rows AS is_full, min(settled_at) AS last_at, (array_agg(id))[most_rows] AS last_id,
        bool_or(generation <> head.generation) AS has_other
    INTO page FROM (
        SELECT settled_at, id, generation FROM gavel.outbox
        WHERE state = 'relayed' AND (settled_at, id) < (coalesce(head.swept_at, 'infinity'), coalesce(head.swept_id, 0))
        ORDER BY settled_at DESC, id DESC LIMIT most_rows) swept;
    UPDATE gavel.outbox_relay SET swept_at = CASE WHEN page.is_full THEN page.last_at END, swept_id = page.last_id
    WHERE swept_id IS DISTINCT FROM page.last_id;
    UPDATE gavel.outbox_relay SET unchecked_at = 'infinity', unchecked_id = 0
    WHERE page.has_other OR head.generation <> ANY (
        SELECT generation FROM gavel.outbox WHERE state = 'relayed' ORDER BY settled_at DESC, id DESC LIMIT most_rows);
END $$;

-- The newest rows that went to an earlier generation, and have not been looked for in this one. The oldest comes first.
-- After the relayed rows come those that were being sent, which no claim may reach while the cluster is closed.
CREATE OR REPLACE FUNCTION gavel.outbox_unchecked(most_rows integer, most_bytes integer) RETURNS json LANGUAGE plpgsql AS $$
DECLARE
    head gavel.outbox_relay;
    keys text[];
BEGIN
    PERFORM gavel.outbox_sweep(most_rows) FROM gavel.outbox_relay WHERE unchecked_at IS NULL;
    SELECT * INTO STRICT head FROM gavel.outbox_relay;
    keys := ARRAY(
        SELECT key FROM (
            SELECT key, payload_bytes, sum(payload_bytes) OVER (ORDER BY settled_at DESC, id DESC) AS total FROM gavel.outbox
            WHERE state = 'relayed' AND (settled_at, id) < (head.unchecked_at, head.unchecked_id)
                AND generation <> head.generation AND head.unchecked_at IS NOT NULL
            ORDER BY settled_at DESC, id DESC LIMIT most_rows
        ) newest WHERE total <= greatest(most_bytes, payload_bytes));
    IF cardinality(keys) = 0 AND head.unchecked_at IS NOT NULL THEN
        keys := ARRAY(
            SELECT key FROM (
                SELECT key, payload_bytes, sum(payload_bytes) OVER (ROWS UNBOUNDED PRECEDING) AS total FROM (
                    SELECT * FROM gavel.outbox WHERE state = 'waiting' AND NOT is_deferred
                    UNION ALL SELECT * FROM gavel.outbox WHERE is_deferred
                ) waiting WHERE sends > 0 AND generation <> head.generation LIMIT most_rows
            ) sent WHERE total <= greatest(most_bytes, payload_bytes));
    END IF;
    UPDATE gavel.outbox_relay SET unchecked_at = NULL WHERE cardinality(keys) = 0 AND unchecked_at IS NOT NULL;
    RETURN gavel.outbox_read(keys);
END $$;

-- Gives whether the check has moved on. It does not pass a missing row that is locked.
CREATE OR REPLACE FUNCTION gavel.outbox_checked(last_at timestamptz, last_id bigint, asked json, missing json)
RETURNS json LANGUAGE plpgsql AS $$
DECLARE
    known text[] := gavel.outbox_lock(ARRAY(
        SELECT gavel.outbox_key(json_array_elements_text(asked)) EXCEPT SELECT gavel.outbox_key(json_array_elements_text(missing))));
    keys text[] := gavel.outbox_lock(ARRAY(SELECT gavel.outbox_key(json_array_elements_text(missing))));
    is_whole boolean := cardinality(keys) = json_array_length(missing);
BEGIN
    UPDATE gavel.outbox SET state = 'in_doubt', error = 'it was relayed, and the restored cluster has no record of it'
    WHERE key = ANY (keys) AND CASE state WHEN 'relayed' THEN generation <> (SELECT generation FROM gavel.outbox_relay) END;
    UPDATE gavel.outbox SET generation = (SELECT generation FROM gavel.outbox_relay)
    WHERE key = ANY (known) AND CASE state WHEN 'relayed' THEN true END;
    UPDATE gavel.outbox_relay SET unchecked_at = last_at, unchecked_id = last_id
    WHERE is_whole AND (last_at, last_id) < (unchecked_at, unchecked_id);
    RETURN to_json(is_whole);
END $$;

-- Deletes old relayed rows, unless they may yet prove to be in doubt. Gives their number.
CREATE OR REPLACE FUNCTION gavel.outbox_prune(keep interval, most_rows integer) RETURNS json LANGUAGE plpgsql AS $$
DECLARE
    keys text[] := ARRAY(
        SELECT key FROM gavel.outbox
        WHERE state = 'relayed' AND settled_at < now() - keep AND (SELECT unchecked_at IS NULL FROM gavel.outbox_relay)
            AND (generation <> (SELECT generation FROM gavel.outbox_relay)) IS NOT TRUE
        ORDER BY settled_at LIMIT most_rows FOR UPDATE SKIP LOCKED);
BEGIN
    DELETE FROM gavel.outbox WHERE key = ANY (keys);
    RETURN to_json(cardinality(keys));
END $$;

-- Each count stops at most_rows, so that a backlog does not slow its own relaying.
CREATE OR REPLACE FUNCTION gavel.outbox_counts(most_rows integer) RETURNS json LANGUAGE plpgsql AS $$
BEGIN
    RETURN (
        SELECT json_build_object(
            'waiting', least(count(*), most_rows),
            'oldest_wait', coalesce(extract(epoch FROM clock_timestamp() - min(created_at)), 0),
            'refused', (SELECT count(*) FROM (SELECT FROM gavel.outbox WHERE state = 'refused' LIMIT most_rows) found),
            'in_doubt', (SELECT count(*) FROM (SELECT FROM gavel.outbox WHERE state = 'in_doubt' LIMIT most_rows) found),
            'is_checking', EXISTS (SELECT FROM gavel.outbox_relay WHERE unchecked_at IS NOT NULL))
        FROM (
            (SELECT created_at FROM gavel.outbox WHERE state = 'waiting' AND NOT is_deferred ORDER BY id LIMIT most_rows)
            UNION ALL (SELECT created_at FROM gavel.outbox WHERE is_deferred ORDER BY queue, id LIMIT most_rows)
        ) waiting);
END $$;
