-- Gavel's outbox: its tables, and the functions that people call. Run all of this in one transaction.
-- It has no percent sign, question mark or backslash, and no colon before a word, since migration tools take those for
-- parameters and escapes.
DO $$ BEGIN
    -- IF NOT EXISTS would need the right to create a schema even when there is one.
    IF to_regnamespace('gavel') IS NULL THEN CREATE SCHEMA gavel; END IF;
END $$;

CREATE TABLE gavel.outbox (
    -- Only for order. Commits arrive out of it, so rows are found by their state.
    id                bigint GENERATED ALWAYS AS IDENTITY,
    key               text COLLATE "C" PRIMARY KEY,
    -- waiting, relayed, refused or in_doubt.
    state             text NOT NULL DEFAULT 'waiting',
    error             text,
    created_at        timestamptz NOT NULL DEFAULT clock_timestamp(),
    -- When it stopped waiting.
    settled_at        timestamptz,

    queue             text COLLATE "C" NOT NULL,
    payload           jsonb NOT NULL,
    payload_bytes     integer NOT NULL,
    run_at            timestamptz,
    priority          integer NOT NULL,
    concurrency_key   text COLLATE "C",
    concurrency_limit integer,
    max_attempts      integer,
    timeout           interval,
    backoff           interval,
    at_most_once      boolean NOT NULL,
    traceparent       text,

    -- It waits apart, so that it holds up no other: its queue was full, or an earlier row of its concurrency key is here.
    is_deferred       boolean NOT NULL DEFAULT false,
    -- How many of its sends may have taken effect, and the generation that they went to.
    sends             integer NOT NULL DEFAULT 0,
    generation        integer,
    -- The key of the transaction that enqueues it alone. Less its last number, that of its batch. Only these two can make
    -- its job, so they tell that from another's. It changes only while sends is 0, and is null if format 2 sent the row.
    send_key          text COLLATE "C"
);
CREATE INDEX outbox_fresh ON gavel.outbox (id) WHERE state = 'waiting' AND NOT is_deferred;
CREATE INDEX outbox_deferred ON gavel.outbox (queue, id) WHERE is_deferred;
CREATE INDEX outbox_deferred_keys ON gavel.outbox (concurrency_key, id) WHERE is_deferred AND concurrency_key IS NOT NULL;
CREATE INDEX outbox_relayed ON gavel.outbox (settled_at, id) WHERE state = 'relayed';
CREATE INDEX outbox_stopped ON gavel.outbox (state) WHERE state IN ('refused', 'in_doubt');

-- One row.
CREATE TABLE gavel.outbox_relay (
    format       integer PRIMARY KEY DEFAULT 3,
    -- Where rows go. Each restore of that cluster, and each move to another, begins a generation.
    cluster      text,
    lineage      numeric,
    generation   integer NOT NULL DEFAULT 0,
    -- Relayed rows before this (settled_at, id) have yet to be looked for in this generation's cluster.
    unchecked_at timestamptz,
    unchecked_id bigint,
    -- A lease, which only spares several relays from doing the same work.
    holder       bigint,
    held_at      timestamptz,
    -- Tells the cluster from another of its name. Null until the cluster has stated it.
    identity     numeric,
    -- How far back the search for relayed rows of other generations has come.
    swept_at     timestamptz,
    swept_id     bigint,
    -- The index of this table's primary key, once a relay has seen that no dump is being loaded. A load makes another.
    loaded_index oid
);
INSERT INTO gavel.outbox_relay DEFAULT VALUES;

