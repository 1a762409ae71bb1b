-- The shard's own tables. Installed once, in one transaction with functions.sql.
CREATE SCHEMA IF NOT EXISTS gavel;

-- One row, and no index: while an old snapshot is open, an index would lead through every earlier version of it.
CREATE TABLE gavel.shard (
    format   integer NOT NULL DEFAULT 6,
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
    receipts bigint[] NOT NULL DEFAULT '{0,0,0,0}',
    -- There may be a later copy of this database, and no cluster has accepted this one since.
    is_behind boolean NOT NULL DEFAULT false,
    -- When the holder's process started, by this server's clock.
    holder_started timestamptz,
    -- The identity of the cluster that the last checkpoint was for.
    identity bigint,
    -- What gavel.origin gave when this row was written.
    origin   text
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
    truncated boolean,
    -- That of its prepare, which only a restored cluster reads. Null in a row from before format 6.
    context  bytea
);

-- Decisions that no checkpoint covers yet. A row commits together with a confirm or a cancel, or just before a prepared
-- transaction is ended.
CREATE TABLE gavel.settled (
    part    bigint PRIMARY KEY,
    -- For a prepared transaction: which way it is to end, and the id of the transaction that wrote this row.
    commits boolean,
    written xid
);
