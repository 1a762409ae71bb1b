-- The shard's own tables. DDL cannot be rolled back, so each statement can be repeated, and the last shows that all ran.
CREATE TABLE IF NOT EXISTS gavel_shard (
    id        int PRIMARY KEY,
    format    int NOT NULL,
    name      varbinary(255),
    -- The one adapter process that may act, and the most connections that any has had.
    holder    bigint,
    slots     int NOT NULL DEFAULT 0,
    -- The fence against old leaders.
    cluster   varbinary(255),
    epoch     bigint unsigned NOT NULL DEFAULT 0,
    -- As JSON, the ranges of deliveries that need nothing more; and how many they are.
    done      longblob NOT NULL,
    position  bigint unsigned NOT NULL DEFAULT 0,
    -- The receipts: the latest claim, and the highest delivery.
    claim_session bigint unsigned NOT NULL DEFAULT 0,
    claim_serial  bigint unsigned NOT NULL DEFAULT 0,
    delivery  bigint unsigned NOT NULL DEFAULT 0,
    issued_at bigint unsigned NOT NULL DEFAULT 0
) ENGINE = InnoDB;

-- Parts that await their decision.
CREATE TABLE IF NOT EXISTS gavel_votes (
    part      bigint unsigned PRIMARY KEY,
    transaction_key varbinary(512) NOT NULL,
    payload   longblob,
    reserved  boolean NOT NULL,
    yes       boolean NOT NULL,
    retryable boolean NOT NULL,
    detail    blob NOT NULL,
    truncated boolean NOT NULL
) ENGINE = InnoDB;

-- A row commits together with an XA transaction, a confirm or a cancel, and stays until a checkpoint covers it.
-- The server itself forgets which way an XA transaction went.
CREATE TABLE IF NOT EXISTS gavel_settled (part bigint unsigned PRIMARY KEY) ENGINE = InnoDB;
