-- The shard's own tables. Text is stored as bytes, since clients choose it, and no collation may equate two names.

-- How branches have ended. Each inserts its own row, its marker, which is the only proof that it has committed.
CREATE TABLE IF NOT EXISTS gavel_branches (
    -- UUIDV7.LINEAGE.FIRST, so the rows are in the order of their times.
    name      varbinary(512) PRIMARY KEY,
    -- False in a tombstone, which the adapter writes so that no branch of this name can be prepared any more.
    -- Null while the database lacks a branch that the cluster has committed.
    committed boolean DEFAULT true,
    -- The part that the cluster delivered its commit as, once the adapter has matched the two.
    part      bigint unsigned
) ENGINE = InnoDB;

-- The last name of each lineage whose row has been deleted. Up to it, the lack of a row proves nothing.
CREATE TABLE IF NOT EXISTS gavel_branch_horizons (
    lineage bigint unsigned PRIMARY KEY,
    name    varbinary(512) NOT NULL
) ENGINE = InnoDB;

-- The parts that await their decision: other shards' questions, and whatever else was sent here and refused.
CREATE TABLE IF NOT EXISTS gavel_votes (
    part            bigint unsigned PRIMARY KEY,
    transaction_key blob NOT NULL,
    context         mediumblob NOT NULL,
    yes             boolean NOT NULL,
    detail          blob NOT NULL,
    retryable       boolean NOT NULL,
    truncated       boolean NOT NULL
) ENGINE = InnoDB;

-- One row, which comes with the table: if it were inserted later, it could collide with that of a dump being loaded.
CREATE TABLE IF NOT EXISTS gavel_shard (
    id             int PRIMARY KEY,
    format         int NOT NULL DEFAULT 1,
    name           varbinary(255),
    -- The one adapter process that may act, and when that started, by this server's clock.
    holder         bigint,
    holder_started datetime(6),
    -- The fence against old leaders, and the identity of the cluster that the last checkpoint was for.
    cluster        blob,
    epoch          bigint unsigned NOT NULL DEFAULT 0,
    identity       bigint unsigned,
    -- How many checkpoints there have been.
    checkpoints    bigint unsigned NOT NULL DEFAULT 0,
    -- As JSON: the ranges of deliveries that need nothing more, and the receipts.
    done           longblob,
    receipts       blob,
    -- There may be a later copy of this database, and no cluster has accepted this one since.
    is_behind      boolean NOT NULL DEFAULT false,
    -- The server and the table that the last checkpoint was written in.
    origin         varbinary(255)
) ENGINE = InnoDB SELECT 1 AS id
