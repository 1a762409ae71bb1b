-- What must be done in one step. Installed with the tables, and again when those are upgraded.
-- Each function sets its search_path, or any role that may create in a schema on the caller's could plant code in it.

-- Stable, so that a query makes the check first, and even if it finds no rows.
CREATE OR REPLACE FUNCTION gavel.is_backend(mark text) RETURNS boolean LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('gavel.backend', true) IS DISTINCT FROM mark THEN
        RAISE 'a connection has lost its session: a pooler has moved it, or a function has reset its settings'
            USING ERRCODE = 'GV001';
    END IF;
    RETURN true;
END $$;

-- For the user's functions. It is decoded only when asked for, since the database's encoding may lack its characters.
CREATE OR REPLACE FUNCTION gavel.transaction_key() RETURNS text LANGUAGE sql STABLE
SET search_path = pg_catalog, pg_temp AS $$
    SELECT convert_from(decode(nullif(current_setting('gavel.key_in_hex', true), ''), 'hex'), 'UTF8')
$$;

-- PostgreSQL logs the text of a statement that fails, so a payload is bound in a statement of its own, and left in the
-- session for the next. `serial` names that statement: if it has failed, the session holds an earlier part's payload.
CREATE OR REPLACE FUNCTION gavel.staged_payload(serial text) RETURNS bytea LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('gavel.payload_serial', true) IS DISTINCT FROM serial THEN
        RAISE 'the payload did not reach this session' USING ERRCODE = 'GV001';
    END IF;
    RETURN decode(current_setting('gavel.payload'), 'hex');
END $$;

-- The JSON parser's own errors quote the text around the fault, which would be logged.
CREATE OR REPLACE FUNCTION gavel.arguments(payload bytea) RETURNS jsonb LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN convert_from(payload, 'UTF8')::jsonb -> 'args';
EXCEPTION WHEN data_exception OR feature_not_supported OR program_limit_exceeded THEN
    RAISE USING ERRCODE = SQLSTATE, MESSAGE = 'the payload cannot be read as jsonb: ' || SQLERRM;
END $$;

-- COMMIT PREPARED cannot share a transaction with a check, so connections are fenced rather than statements. Each
-- shares the advisory lock (1734440549, 1) for as long as it lives, and makes this check once it has the lock.
CREATE OR REPLACE FUNCTION gavel.check_holder(token bigint) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF (SELECT holder <> token FROM gavel.shard) THEN
        RAISE 'another adapter has taken this database, or it was restored from before this one started';
    END IF;
END $$;

-- Where a row was written. A promotion or a recovery from an archive starts a timeline, and a dump's rows have another
-- writer. A copy of the files has neither.
CREATE OR REPLACE FUNCTION gavel.origin(writer xid) RETURNS text LANGUAGE sql
SET search_path = pg_catalog, pg_temp AS $$
    SELECT concat(left(pg_walfile_name('0/1'), 8), '/', writer)
$$;

-- PostgreSQL compares the caller's current role with the role that a backend logged in as. Under a default role those
-- differ, even for two connections of one login.
CREATE OR REPLACE FUNCTION gavel.end_backend(pid integer) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    own_role text := current_setting('role');
BEGIN
    PERFORM pg_terminate_backend(pid);
EXCEPTION WHEN insufficient_privilege THEN
    SET LOCAL ROLE NONE;
    PERFORM pg_terminate_backend(pid);
    PERFORM set_config('role', own_role, true);
END $$;

-- Ends every connection that shares the lock, and names a holder. All that they did is then over, one way or the other.
-- `age` is how long the caller's process has run.
CREATE OR REPLACE FUNCTION gavel.take_over(shard_name text, token bigint, from_another boolean, age interval DEFAULT NULL)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    head gavel.shard;
    started timestamptz := statement_timestamp() - age;
BEGIN
    -- Takeovers queue on a lock of their own, since a paused adapter may be holding the row.
    PERFORM pg_advisory_xact_lock(1734440549, 0);
    SELECT * INTO STRICT head FROM gavel.shard;
    IF head.name <> shard_name THEN
        RAISE 'this database belongs to shard "%"; give "%" its own', head.name, shard_name;
    -- A holder that started later is the caller's replacement, unless the clock has been set back since.
    ELSIF NOT from_another OR head.holder_started BETWEEN started AND clock_timestamp() THEN
        PERFORM gavel.check_holder(token);
    END IF;
    WHILE NOT pg_try_advisory_xact_lock(1734440549, 1) LOOP
        PERFORM gavel.end_backend(pid) FROM pg_locks
        WHERE (locktype, classid, objid, objsubid) = ('advisory', 1734440549, 1, 2)
            AND database = (SELECT oid FROM pg_database WHERE datname = current_database());
        PERFORM pg_sleep(0.01);
    END LOOP;
    UPDATE gavel.shard SET name = shard_name, holder = token, holder_started = started,
        origin = CASE WHEN origin <> gavel.origin(xmin) THEN 'elsewhere' ELSE gavel.origin(xid(pg_current_xact_id())) END;
END $$;

-- Has this connection's next checkpoint expect the row as it is now.
CREATE OR REPLACE FUNCTION gavel.watch_row() RETURNS void LANGUAGE sql
SET search_path = pg_catalog, pg_temp AS $$
    SELECT set_config('gavel.row', ctid::text, false), set_config('gavel.row_writer', xmin::text, false) FROM gavel.shard
$$;

-- Succeeds only over the very row that this connection last wrote or watched. A restore ends no connection, and even one
-- that brings back the same values may have undone the work that this checkpoint is to cover.
-- The tables are nearly empty when analysed and full of dead rows soon after, so a plan to scan them ages badly.
CREATE OR REPLACE FUNCTION gavel.checkpoint(
    new_cluster text, new_epoch bigint, new_done text, new_position bigint,
    parts bigint[], yeses boolean[], details bytea[], payloads bytea[], keys bytea[], transactions bigint[],
    finished bigint[], retryables boolean[], truncations boolean[], new_receipts bigint[], new_is_behind boolean,
    new_identity bigint, contexts bytea[]
) RETURNS void LANGUAGE plpgsql SET enable_seqscan = off SET jit = off SET plan_cache_mode = force_generic_plan
SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    place tid := current_setting('gavel.row');
    writer xid := current_setting('gavel.row_writer');
BEGIN
    -- VACUUM FULL moves the row, and keeps its xmin.
    IF NOT EXISTS (SELECT FROM gavel.shard WHERE ctid = place) THEN
        SELECT ctid INTO place FROM gavel.shard;
    END IF;
    UPDATE gavel.shard
    SET cluster = new_cluster, epoch = greatest(epoch, new_epoch), done = new_done::int8multirange, position = new_position,
        receipts = new_receipts, is_behind = new_is_behind, identity = coalesce(nullif(new_identity, 0), identity),
        origin = gavel.origin(xid(pg_current_xact_id()))
    WHERE ctid = place AND xmin = writer RETURNING ctid, xmin INTO place, writer;
    IF NOT FOUND THEN
        RAISE 'gavel.shard has been restored or changed under the adapter' USING ERRCODE = 'GV003';
    END IF;
    PERFORM set_config('gavel.row', place::text, false), set_config('gavel.row_writer', writer::text, false);
    INSERT INTO gavel.votes (part, yes, detail, payload, key, prepared, retryable, truncated, context, reserved, written)
    SELECT *, false, xid(pg_current_xact_id())
    FROM unnest(parts, yeses, details, payloads, keys, transactions, retryables, truncations, contexts);
    DELETE FROM gavel.votes WHERE part = ANY (finished);
    DELETE FROM gavel.settled WHERE part = ANY (finished);
END $$;

-- Gives its argument. It keeps a confirm or a cancel from running in a database that has gone back to before the try.
CREATE OR REPLACE FUNCTION gavel.reserved_part(number bigint) RETURNS bigint LANGUAGE plpgsql SET enable_seqscan = off
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM gavel.votes WHERE part = number) THEN
        RAISE 'gavel.votes has been restored or changed under the adapter' USING ERRCODE = 'GV003';
    END IF;
    RETURN number;
END $$;

-- Comes before a prepared transaction is ended, so that one which has gone in any other way is known to be missing.
CREATE OR REPLACE FUNCTION gavel.record_decision(number bigint, is_commit boolean) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    INSERT INTO gavel.settled VALUES (number, is_commit, xid(pg_current_xact_id()))
    ON CONFLICT (part) DO UPDATE SET commits = excluded.commits, written = excluded.written;
END $$;

-- Whether a decided part's prepared transaction is known to have committed. Rows that came through a dump were written
-- again, and the id in the vote means nothing to this server.
CREATE OR REPLACE FUNCTION gavel.has_committed(number bigint) RETURNS boolean LANGUAGE sql SET enable_seqscan = off
SET search_path = pg_catalog, pg_temp AS $$
    SELECT EXISTS (
        SELECT FROM gavel.votes v JOIN gavel.settled s USING (part) WHERE part = number
            AND CASE WHEN v.xmin = v.written AND s.xmin = s.written THEN pg_xact_status(prepared::text::xid8) = 'committed' END)
$$;

-- The yes votes that hold nothing any longer, and why: `settled` by a commit, a confirm or a cancel, `rolled back` by an
-- abort, or else `missing`.
CREATE OR REPLACE FUNCTION gavel.ended_parts() RETURNS TABLE (number bigint, ending text) LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    -- Read first, so that the next snapshot has the decision of any that a runner has just ended.
    unprepared bigint[] := ARRAY(
        SELECT part FROM gavel.votes v WHERE payload IS NOT NULL AND NOT reserved AND NOT EXISTS (
            SELECT FROM pg_prepared_xacts WHERE database = current_database() AND transaction = xid(v.prepared::text::xid8)));
BEGIN
    RETURN QUERY
    SELECT part, 'settled' FROM gavel.votes JOIN gavel.settled USING (part) WHERE reserved
    UNION ALL
    SELECT part, CASE WHEN commits IS DISTINCT FROM gavel.has_committed(part) THEN 'missing'
        WHEN commits THEN 'settled' ELSE 'rolled back' END
    FROM unnest(unprepared) part LEFT JOIN gavel.settled USING (part);
END $$;

-- A query that calls a function with the arguments in the payload $2, and gives its result as JSON text. It ends in a
-- WHERE clause, which fails once the name means another function: the server would cast the old types to the new.
-- Every name in it comes from the catalog, and none from a client. All are qualified, since it runs on the user's path.
CREATE OR REPLACE FUNCTION gavel.call_query(schema_name text, function_name text, given text[]) RETURNS text LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    matches pg_proc[] := ARRAY(
        SELECT p FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
        WHERE nspname = schema_name AND proname = function_name::name ORDER BY prokind <> 'f');
    target pg_proc := matches[1];
    full_name text := format('%I.%I', schema_name, function_name::name);
    -- Only for a variadic function. PostgreSQL takes its arguments by name only if they are its first, and the last of
    -- them is marked VARIADIC, whichever that is.
    first_inputs text[] := ARRAY(
        SELECT name FROM unnest(target.proargnames, target.proargmodes) WITH ORDINALITY AS parameter(name, mode, place)
        WHERE target.provariadic <> 0 AND mode IN ('i', 'b', 'v') ORDER BY place LIMIT cardinality(given));
    known text[];
    arguments text;
    columns text;
BEGIN
    IF target.prokind IS DISTINCT FROM 'f' THEN
        RAISE undefined_function USING MESSAGE = format('there is no function %I in the schema %I', function_name, schema_name);
    ELSIF cardinality(matches) > 1 OR target.proretset THEN
        RAISE '% is overloaded or returns a set; give it a name of its own and one result', function_name;
    -- The snapshot and the server's cache of names learn of a migration at different moments.
    ELSIF to_regproc(full_name) IS DISTINCT FROM target.oid THEN
        RAISE serialization_failure USING MESSAGE = format('%I is being replaced', function_name);
    END IF;
    SELECT array_agg(name),
        string_agg(format('%s%I => args.%2$I', CASE name WHEN first_inputs[cardinality(given)] THEN 'VARIADIC ' END, name),
            ', ' ORDER BY place),
        string_agg(format('%I %s.%I', name, typnamespace::regnamespace, typname), ', ')
    INTO known, arguments, columns
    FROM unnest(target.proargnames, coalesce(target.proallargtypes, target.proargtypes::oid[]), target.proargmodes)
        WITH ORDINALITY AS parameter(name, type, mode, place)
        CROSS JOIN LATERAL (SELECT typnamespace, typname FROM pg_type WHERE oid = type LIMIT 1) its_type
    WHERE name = ANY (given) AND name <> '' AND coalesce(mode, 'i') IN ('i', 'b', 'v');
    IF NOT given <@ coalesce(known, '{}') OR cardinality(given) < target.pronargs - target.pronargdefaults THEN
        RAISE undefined_function USING MESSAGE = format('%I takes (%s), and was given (%s)',
            function_name, pg_get_function_arguments(target.oid), array_to_string(given, ', '));
    ELSIF target.provariadic <> 0 AND NOT given <@ first_inputs THEN
        RAISE undefined_function USING MESSAGE = format('%I is variadic, so only its last arguments can be left out', function_name);
    END IF;
    RETURN format(
        CASE target.prorettype WHEN 'void'::regtype THEN 'SELECT %s(%s)' ELSE 'SELECT pg_catalog.to_jsonb(%s(%s))' END,
        full_name, arguments
    ) || '::pg_catalog.text AS result' || coalesce(
        ' FROM pg_catalog.jsonb_to_record(gavel.arguments($2)) AS args(' || columns || ')', ''
    -- A function's types cannot change without its id. Plain SQL can only raise an error by a bad cast.
    ) || format(
        ' WHERE (CASE WHEN pg_catalog.to_regproc(%L)::pg_catalog.oid OPERATOR(pg_catalog.=) %L THEN %L ELSE %L END)::boolean',
        full_name, target.oid, 'true', 'the function is replaced or overloaded');
END $$;
