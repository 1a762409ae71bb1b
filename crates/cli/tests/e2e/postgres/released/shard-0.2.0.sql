-- The shard's own tables. Installed once, in one transaction with functions.sql.
CREATE SCHEMA IF NOT EXISTS gavel;

-- One row, and no index: while an old snapshot is open, an index would lead through every earlier version of it.
CREATE TABLE gavel.shard (
    format   integer NOT NULL DEFAULT 4,
    name     text,
    -- The one adapter process that may act.
    holder   bigint,
    -- The fence against old leaders.
    cluster  text,
    epoch    bigint NOT NULL DEFAULT 0,
    -- The deliveries that need nothing more, and how many they are.
    done     int8multirange NOT NULL DEFAULT '{}',
    position bigint NOT NULL DEFAULT 0,
    -- The session and serial of the latest claim, and the number and time of the highest delivery.
    receipts bigint[] NOT NULL DEFAULT '{0,0,0,0}'
);
ALTER TABLE gavel.shard REPLICA IDENTITY FULL;
INSERT INTO gavel.shard DEFAULT VALUES;

-- Parts that await their decision. Bytes, because clients choose them, and text cannot hold every character.
CREATE TABLE gavel.votes (
    part     bigint PRIMARY KEY,
    yes      boolean NOT NULL,
    detail   bytea NOT NULL,
    payload  bytea,
    reserved boolean NOT NULL,
    -- That of its transaction, which a restored cluster asks for.
    key      bytea NOT NULL,
    -- The id of its prepared transaction, and of the checkpoint that wrote this row.
    prepared bigint,
    written  xid,
    retryable boolean NOT NULL DEFAULT false,
    -- Null in a row from format 3, which did not say.
    truncated boolean
);

-- A row commits together with a confirm or a cancel, and stays until a checkpoint covers it.
CREATE TABLE gavel.settled (part bigint PRIMARY KEY);
-- What must be done in one step. Installed with the tables, and again when those are upgraded.

-- Stable, so that a query makes the check first, and even if it finds no rows.
CREATE OR REPLACE FUNCTION gavel.is_backend(mark text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF current_setting('gavel.backend', true) IS DISTINCT FROM mark THEN
        RAISE 'a connection has lost its session: a pooler has moved it, or a function has reset its settings'
            USING ERRCODE = 'GV001';
    END IF;
    RETURN true;
END $$;

-- For the user's functions. It is decoded only when asked for, since the database's encoding may lack its characters.
CREATE OR REPLACE FUNCTION gavel.transaction_key() RETURNS text LANGUAGE sql STABLE AS $$
    SELECT convert_from(decode(nullif(current_setting('gavel.key_in_hex', true), ''), 'hex'), 'UTF8')
$$;

-- COMMIT PREPARED cannot share a transaction with a check, so connections are fenced rather than statements. Each
-- shares the advisory lock (1734440549, 1) for as long as it lives, and makes this check once it has the lock.
CREATE OR REPLACE FUNCTION gavel.check_holder(token bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT holder <> token FROM gavel.shard) THEN
        RAISE 'another adapter has taken this database, or it was restored from before this one started';
    END IF;
END $$;

-- Ends every connection that shares the lock, and names a holder. All that they did is then over, one way or the other.
CREATE OR REPLACE FUNCTION gavel.take_over(shard_name text, token bigint, from_another boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    head gavel.shard;
BEGIN
    -- Takeovers queue on a lock of their own, since a paused adapter may be holding the row.
    PERFORM pg_advisory_xact_lock(1734440549, 0);
    SELECT * INTO STRICT head FROM gavel.shard;
    IF head.name <> shard_name THEN
        RAISE 'this database belongs to shard "%"; give "%" its own', head.name, shard_name;
    ELSIF NOT from_another THEN
        PERFORM gavel.check_holder(token);
    END IF;
    WHILE NOT pg_try_advisory_xact_lock(1734440549, 1) LOOP
        PERFORM pg_terminate_backend(pid) FROM pg_locks
        WHERE (locktype, classid, objid, objsubid) = ('advisory', 1734440549, 1, 2)
            AND database = (SELECT oid FROM pg_database WHERE datname = current_database());
        PERFORM pg_sleep(0.01);
    END LOOP;
    UPDATE gavel.shard SET name = shard_name, holder = token;
END $$;

-- The tables are nearly empty when analysed and full of dead rows soon after, so a plan to scan them ages badly.
CREATE OR REPLACE FUNCTION gavel.checkpoint(
    new_cluster text, new_epoch bigint, new_done text, new_position bigint,
    parts bigint[], yeses boolean[], details bytea[], payloads bytea[], keys bytea[], transactions bigint[],
    finished bigint[], retryables boolean[], truncations boolean[], new_receipts bigint[]
) RETURNS void LANGUAGE plpgsql SET enable_seqscan = off SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    -- Where this connection's last checkpoint left the row. Only the first, or one after VACUUM FULL, must search.
    place tid := nullif(current_setting('gavel.row', true), '')::tid;
BEGIN
    IF NOT EXISTS (SELECT FROM gavel.shard WHERE ctid = place) THEN
        SELECT ctid INTO STRICT place FROM gavel.shard;
    END IF;
    UPDATE gavel.shard
    SET cluster = new_cluster, epoch = greatest(epoch, new_epoch), done = new_done::int8multirange, position = new_position,
        receipts = new_receipts
    WHERE ctid = place RETURNING ctid INTO STRICT place;
    PERFORM set_config('gavel.row', place::text, false);
    INSERT INTO gavel.votes (part, yes, detail, payload, key, prepared, retryable, truncated, reserved, written)
    SELECT *, false, xid(pg_current_xact_id())
    FROM unnest(parts, yeses, details, payloads, keys, transactions, retryables, truncations);
    DELETE FROM gavel.votes WHERE part = ANY (finished);
    DELETE FROM gavel.settled WHERE part = ANY (finished);
END $$;

-- Whether a part's prepared transaction is known to have committed. A row that came through a dump was written again,
-- and the id in it means nothing to this server.
CREATE OR REPLACE FUNCTION gavel.has_committed(number bigint) RETURNS boolean LANGUAGE sql AS $$
    SELECT EXISTS (
        SELECT FROM gavel.votes WHERE part = number
            AND CASE WHEN xmin = written THEN pg_xact_status(prepared::text::xid8) = 'committed' END)
$$;

-- A query that calls a function with the arguments in the payload $2, and gives its result as JSON text.
-- Every name in it comes from the catalog, and none from a client.
CREATE OR REPLACE FUNCTION gavel.call_query(schema_name text, function_name text, given text[]) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    matches pg_proc[] := ARRAY(
        SELECT p FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
        WHERE nspname = schema_name AND proname = function_name::name AND prokind = 'f');
    target pg_proc := matches[1];
    known text[];
    arguments text;
    columns text;
BEGIN
    IF cardinality(matches) = 0 THEN
        RAISE undefined_function USING MESSAGE = format('there is no function %I in the schema %I', function_name, schema_name);
    ELSIF cardinality(matches) > 1 OR target.proretset THEN
        RAISE '% is overloaded or returns a set; give it a name of its own and one result', function_name;
    END IF;
    SELECT array_agg(name), string_agg(format('%I => args.%1$I', name), ', '),
        string_agg(format('%I %s', name, format_type(type, -1)), ', ')
    INTO known, arguments, columns
    FROM unnest(target.proargnames, coalesce(target.proallargtypes, target.proargtypes::oid[]), target.proargmodes)
        AS parameter(name, type, mode)
    WHERE name = ANY (given) AND name <> '' AND coalesce(mode, 'i') IN ('i', 'b');
    IF NOT given <@ coalesce(known, '{}') OR cardinality(given) < target.pronargs - target.pronargdefaults THEN
        RAISE undefined_function USING MESSAGE = format('%I takes (%s), and was given (%s)',
            function_name, pg_get_function_arguments(target.oid), array_to_string(given, ', '));
    END IF;
    RETURN format(
        CASE target.prorettype WHEN 'void'::regtype THEN 'SELECT %s.%I(%s)::text' ELSE 'SELECT to_jsonb(%s.%I(%s))::text' END,
        target.pronamespace::regnamespace, target.proname, arguments
    ) || ' AS result' || coalesce(' FROM jsonb_to_record($2::jsonb -> ''args'') AS args(' || columns || ')', '');
END $$;
