"""Transactions that abort for causes that pass, and for causes that do not."""

from ..plan import POSTGRES_SHARDS
from ..record import ending
from ..record.load import part
from .participants import start_postgres
from .rig.sdks import SDKS

# A sequence counts even the calls that are rolled back.
ERRORS = """
CREATE TABLE errors (item text, code text, times int);
CREATE SEQUENCE calls;
CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE planned errors;
BEGIN
    SELECT * INTO planned FROM errors WHERE item = NEW.item;
    IF FOUND AND nextval('calls') <= planned.times THEN RAISE 'as planned' USING ERRCODE = planned.code; END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER fail BEFORE INSERT ON moves FOR EACH ROW EXECUTE FUNCTION fail();
"""
ALWAYS = 10**9
COMMITTED, PASSING, FINAL = ["committed", False], ["aborted", True], ["aborted", False]


async def aborts_have_many_causes(cluster, load):
    """Each verdict is read after a failover, over HTTP and through every SDK."""
    site, server, cases = cluster.site, await start_postgres(cluster, load), {}

    async def submit(what, work, wanted, wait="applied"):
        cases[what] = work, wanted
        await load.call("submit", work, wait)

    errors = [
        ("40001", 3, COMMITTED),
        ("40P01", 3, COMMITTED),
        ("40001", ALWAYS, PASSING),
        ("53100", ALWAYS, PASSING),
        ("23505", ALWAYS, FINAL),
    ]
    for shard in POSTGRES_SHARDS:
        await server.sql(shard, ERRORS)
        for code, times, wanted in errors:
            work = load.transaction([shard, "shard-0"], vote_timeout_ms=1500 if wanted is PASSING else 15000)
            await server.sql(shard, f"INSERT INTO errors VALUES ('{work.key}', '{code}', {times})")
            await server.sql(shard, "SELECT setval('calls', 1, false)")
            await submit(f"error {code} on {shard}, {times} times", work, wanted)
    (work := load.transaction(["shard-0"])).body["parts"] = [part("shard-0", work.key, -1)]
    await submit("too little stock", work, FINAL)
    await load.shard("shard-2").start()
    await load.await_shards("shard-2")
    with cluster.paused("shard-2"):
        await submit("a vote timeout", load.transaction(["shard-2"], vote_timeout_ms=300), PASSING, "decided")

    await cluster.fail_over()
    await cluster.await_ready(*site.endpoints)
    for what, (work, wanted) in cases.items():
        order = {"do": "get_transaction", "key": work.key, "wait": "applied", "deadline_ms": 20000}
        reads = {sdk: await load.clients[sdk].ask(order) for sdk in SDKS}
        reads["HTTP"] = await load.ask("GET", f"/v1/transactions/{work.key}")
        for way, read in reads.items():
            site.trial("aborts", f"{what}, by {way}", [read.get("state"), bool(read.get("retryable"))], wanted)
    for shard in POSTGRES_SHARDS:
        ending.note_stock(site, shard, await server.stock(shard))


INCIDENTS = [aborts_have_many_causes]
