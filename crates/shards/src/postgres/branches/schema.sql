-- What branches need. Installed once, when an adapter first starts with --branches.

-- One row, for applications' transactions to read. They must not read gavel.shard, which every checkpoint rewrites, and
-- which no upgrade could alter while a prepared transaction had it locked.
CREATE TABLE gavel.branch_settings (
    shard    text PRIMARY KEY,
    cluster  text NOT NULL,
    -- The cluster's identity, or 0 if it states none.
    identity numeric NOT NULL,
    -- The role that the adapter logs in as.
    adapter  name NOT NULL,
    -- False while the adapter runs without --branches, and only ends those that are left.
    is_open  boolean NOT NULL
);

-- How branches have ended. Each inserts its own row, its marker, which is the only proof that it has committed.
CREATE TABLE gavel.branches (
    -- UUIDV7.LINEAGE.FIRST, so the rows are in the order of their times.
    name      text COLLATE "C" PRIMARY KEY,
    -- False in a tombstone, which the adapter writes so that no branch of this name can be prepared any more.
    -- Null while the database lacks a branch that the cluster has committed.
    committed boolean DEFAULT true,
    -- The part that the cluster delivered its commit as, once the adapter has matched the two.
    part      bigint
);

-- The last name of each lineage whose row has been deleted. Up to it, the lack of a row proves nothing.
CREATE TABLE gavel.branch_horizons (
    lineage text PRIMARY KEY,
    name    text COLLATE "C" NOT NULL
);

-- Fails unless this database's adapter would end a branch that `owner` prepared. SDKs report GV100 as `invalid`.
CREATE FUNCTION gavel.check_branch(shard text, cluster text, identity numeric, owner name) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    here gavel.branch_settings;
BEGIN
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
    END IF;
END $$;

-- Called as a transaction becomes a branch.
CREATE FUNCTION gavel.begin_branch(shard text, cluster text, identity numeric) RETURNS void LANGUAGE plpgsql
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
CREATE FUNCTION gavel.forbid_commit() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    RAISE 'a branch cannot commit by itself; turn autocommit off, and leave the commit to Gavel' USING ERRCODE = 'GV100';
END $$;

-- Called just before PREPARE TRANSACTION, which would silently roll back a transaction that has failed.
CREATE FUNCTION gavel.mark_branch(shard text, cluster text, identity numeric, branch text, owner name DEFAULT current_user)
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM gavel.check_branch(shard, cluster, identity, owner);
    INSERT INTO gavel.branches VALUES (branch);
    -- The cluster commits on the strength of the prepare, so that must have reached any synchronous standby.
    IF current_setting('synchronous_commit') <> 'remote_apply' THEN
        PERFORM set_config('synchronous_commit', 'on', true);
    END IF;
END $$;
REVOKE EXECUTE ON FUNCTION gavel.mark_branch FROM PUBLIC;

-- Gives `committed` or `rolled back`, or null if no row says. With `bury`, a branch that has not committed never will.
-- A branch that is being prepared makes that wait, on the primary key.
CREATE FUNCTION gavel.branch_outcome(branch text, bury boolean DEFAULT false) RETURNS text LANGUAGE plpgsql
SET enable_seqscan = off SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF bury AND NOT EXISTS (SELECT FROM gavel.branch_horizons WHERE lineage = split_part(branch, '.', 2) AND name >= branch) THEN
        INSERT INTO gavel.branches VALUES (branch, false) ON CONFLICT DO NOTHING;
    END IF;
    RETURN (SELECT CASE WHEN committed THEN 'committed' WHEN NOT committed THEN 'rolled back' END FROM gavel.branches WHERE name = branch);
END $$;

-- For a delivered commit that has no row, and is not prepared. A restored cluster delivers again what the lost one had
-- been told, so with `may_be_pruned` the horizon explains that. A loss gets a row, so that no horizon ever explains it.
CREATE FUNCTION gavel.explain_absence(branch text, may_be_pruned boolean) RETURNS text LANGUAGE plpgsql
SET enable_seqscan = off SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    INSERT INTO gavel.branches
    VALUES (branch, (SELECT true FROM gavel.branch_horizons WHERE may_be_pruned AND lineage = split_part(branch, '.', 2) AND name >= branch))
    ON CONFLICT DO NOTHING;
    RETURN gavel.branch_outcome(branch);
END $$;

-- Gives those of the delivered parts whose branches have committed.
CREATE FUNCTION gavel.match_markers(names text[], parts bigint[]) RETURNS TABLE (matched_part bigint, matched_name text) LANGUAGE plpgsql
SET enable_seqscan = off SET jit = off SET plan_cache_mode = force_generic_plan SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY UPDATE gavel.branches SET part = delivered.number FROM unnest(names, parts) delivered(branch, number)
    WHERE name = delivered.branch AND committed RETURNING part, name;
END $$;

-- What the names of branches that began at that time start with.
CREATE FUNCTION gavel.branch_name_at(moment timestamptz) RETURNS text LANGUAGE sql STABLE
SET search_path = pg_catalog, pg_temp AS $$
    SELECT overlay(lpad(to_hex((extract(epoch FROM moment) * 1000)::bigint), 12, '0') PLACING '-' FROM 9 FOR 0)
$$;

-- Deletes up to `most` old rows that come `after` a name, and gives the last that it looked at, or null at the end.
-- A marker stays until a checkpoint has its part. After a restore, the lost lineage's rows are the only record of how
-- its branches are to end on shards that are still down, so they stay for longer. No row ages while the cluster is
-- silent, since it may have been lost.
CREATE FUNCTION gavel.prune_branches(current_lineage text, silent_for interval, after text, most integer) RETURNS text LANGUAGE plpgsql
SET enable_seqscan = off SET jit = off SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    old text := gavel.branch_name_at(now() - silent_for - interval '10 minutes');
    very_old text := gavel.branch_name_at(now() - silent_for - interval '7 days');
    names text[] := ARRAY(SELECT name FROM gavel.branches WHERE name > after AND name < old ORDER BY name LIMIT most);
    saved int8multirange := (SELECT done FROM gavel.shard);
BEGIN
    WITH deleted AS (
        DELETE FROM gavel.branches WHERE name = ANY (names) AND committed IS NOT NULL AND CASE split_part(name, '.', 2)
            WHEN current_lineage THEN NOT committed OR part <@ saved
            ELSE name < very_old AND coalesce(part <@ saved, true) END
        RETURNING name
    )
    INSERT INTO gavel.branch_horizons AS horizon SELECT split_part(name, '.', 2), max(name) FROM deleted GROUP BY 1
    ON CONFLICT (lineage) DO UPDATE SET name = greatest(horizon.name, excluded.name);
    RETURN names[most];
END $$;

-- For a person, who has made a lost branch's changes by hand, in the same transaction.
CREATE FUNCTION gavel.mark_branch_repaired(branch text) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    INSERT INTO gavel.branches VALUES (branch) ON CONFLICT (name) DO UPDATE SET committed = true
$$;
