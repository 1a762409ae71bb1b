-- What applications call. Installed with schema.sql, and over an earlier release's. It locks no table, since a prepared
-- branch may hold any.

-- Fails unless this database's adapter would end a branch that `owner` prepared. SDKs report GV100 as `invalid`.
-- With no owner it follows the prepare, and only awaits the standbys. Release 0.4.0's takes that call too, and an SDK may
-- be upgraded before its adapter.
CREATE OR REPLACE FUNCTION gavel.check_branch(shard text, cluster text, identity numeric, owner name) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    here gavel.branch_settings;
BEGIN
    IF owner IS NULL THEN
        PERFORM gavel.await_standbys();
        RETURN;
    END IF;
    SELECT * INTO here FROM gavel.branch_settings;
    IF here.shard <> shard THEN
        RAISE 'this connection is to the database of shard "%", and not "%"; join each shard with a connection to its own',
            here.shard, shard USING ERRCODE = 'GV100';
    ELSIF here.is_open IS NOT TRUE THEN
        RAISE 'shard "%" takes no branches; start its adapter with --branches', shard USING ERRCODE = 'GV100';
    ELSIF here.cluster <> cluster OR (here.identity <> identity AND 0 NOT IN (here.identity, identity)) THEN
        RAISE 'this database belongs to another cluster, "%"; check the connection and the endpoints', here.cluster
            USING ERRCODE = 'GV100';
    ELSIF current_setting('max_prepared_transactions') = '0' THEN
        RAISE 'max_prepared_transactions is 0; run `ALTER SYSTEM SET max_prepared_transactions = 1000` and restart PostgreSQL, on every standby first'
            USING ERRCODE = 'GV100';
    ELSIF NOT pg_has_role(here.adapter, owner,
        CASE WHEN current_setting('server_version_num')::int < 160000 THEN 'MEMBER' ELSE 'SET' END)
    THEN
        RAISE 'the adapter could not end this role''s branch; run `GRANT % TO %`', quote_ident(owner), quote_ident(here.adapter)
            USING ERRCODE = 'GV100';
    ELSIF NOT has_function_privilege(owner, 'gavel.mark_branch(text, text, numeric, text, name)', 'EXECUTE') THEN
        RAISE 'this role may not write markers; run `GRANT EXECUTE ON FUNCTION gavel.mark_branch TO %`', quote_ident(owner)
            USING ERRCODE = 'GV100';
    ELSIF current_setting('synchronous_standby_names') <> '' AND NOT pg_has_role('pg_read_all_stats', 'USAGE') THEN
        RAISE 'the adapter cannot see what the synchronous standbys have; run `GRANT pg_read_all_stats TO %`', quote_ident(current_user)
            USING ERRCODE = 'GV100';
    END IF;
END $$;

-- Called as a transaction becomes a branch.
CREATE OR REPLACE FUNCTION gavel.begin_branch(shard text, cluster text, identity numeric) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM gavel.check_branch(shard, cluster, identity, current_user);
    IF pg_current_xact_id_if_assigned() IS NOT NULL THEN
        RAISE 'this transaction has written before it was joined, which a fresh attempt would not repeat; join it first'
            USING ERRCODE = 'GV100';
    END IF;
    -- No server sees a deadlock across databases. The timeouts differ, so that one side of it usually survives.
    IF current_setting('lock_timeout') = '0' THEN
        PERFORM set_config('lock_timeout', (1000 + 1000 * random())::int::text, true);
    END IF;
END $$;

-- A branch declares a cursor WITH HOLD for this, and closes that as it is prepared. A COMMIT would run the cursor, so it
-- fails instead of committing one database's share alone.
CREATE OR REPLACE FUNCTION gavel.forbid_commit() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    RAISE 'a branch cannot commit by itself; turn autocommit off, and leave the commit to Gavel' USING ERRCODE = 'GV100';
END $$;

-- Called just before PREPARE TRANSACTION, which would silently roll back a transaction that has failed.
CREATE OR REPLACE FUNCTION gavel.mark_branch(shard text, cluster text, identity numeric, branch text, owner name DEFAULT current_user)
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM gavel.check_branch(shard, cluster, identity, coalesce(owner, session_user));
    -- An SDK that will ask for no proof afterwards at least prepares nothing while the standbys are gone.
    IF current_setting('gavel.awaits_standbys', true) IS DISTINCT FROM 'on' THEN
        PERFORM gavel.await_standbys();
    END IF;
    INSERT INTO gavel.branches VALUES (branch);
    -- The cluster commits on the strength of the prepare, so that must have reached any synchronous standby.
    IF current_setting('synchronous_commit') <> 'remote_apply' THEN
        PERFORM set_config('synchronous_commit', 'on', true);
    END IF;
END $$;
REVOKE EXECUTE ON FUNCTION gavel.mark_branch FROM PUBLIC;

-- PREPARE TRANSACTION succeeds even if its wait for the synchronous standbys is cancelled.
-- Returns once enough of them have flushed all that this server has. SDKs try again after its error.
CREATE OR REPLACE FUNCTION gavel.await_standbys() RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    standbys text := current_setting('synchronous_standby_names');
    needed integer := coalesce(substring(lower(standbys) FROM '^\s*(?:any|first)?\s*(\d+)\s*\(')::integer, 1);
    flushed pg_lsn := pg_current_wal_flush_lsn();
    began timestamptz := clock_timestamp();
    following integer;
    caught_up integer;
BEGIN
    WHILE standbys <> '' LOOP
        -- pg_stat_replication would list only the sessions that there were at its first reading.
        SELECT count(*), count(*) FILTER (WHERE flush_lsn >= flushed) INTO following, caught_up
        FROM pg_stat_get_wal_senders() WHERE sync_state IN ('sync', 'quorum');
        EXIT WHEN caught_up >= needed;
        -- A statement sees no reload, so it would wait for ever for a standby that a person has given up.
        IF following < needed AND clock_timestamp() > began + interval '1 s' THEN
            RAISE serialization_failure USING MESSAGE = format(
                'this branch could be lost in a failover: %s of %s synchronous standbys are following', following, needed);
        END IF;
        PERFORM pg_sleep(least(0.05, 0.001 + extract(epoch FROM clock_timestamp() - began) / 8));
    END LOOP;
END $$;

-- Whatever the role's default privileges.
GRANT EXECUTE ON FUNCTION gavel.check_branch, gavel.begin_branch, gavel.forbid_commit TO PUBLIC;
