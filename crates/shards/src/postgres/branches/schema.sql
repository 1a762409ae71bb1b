-- What the adapter needs for branches. Installed once, when it first starts with --branches.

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
