"""Keys as people really make them: in either letter case, from a hash, under a wrong clock, or not at all."""

import asyncio
import hashlib
import time
import uuid
from dataclasses import replace
from itertools import chain

from ..record import ending
from ..record.load import timed_key
from .disks import SMALL_LOG
from .restores import effects
from .rig.load import SHARDS
from .rig.scene import DAY_S
from .rig.sdks import SDKS

CROCKFORD = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
YEAR_S = 365 * DAY_S


def _base_32(number):
    return "".join(CROCKFORD[number >> shift & 31] for shift in range(125, -1, -5))


def ulid(moment, rng):
    return _base_32(int(moment * 1000) << 80 | rng.getrandbits(80))


def hashed_keys(seed, count):
    """Hashes that happen to have the form of a UUIDv7, and as many that have a ULID's."""
    digests = (hashlib.sha256(f"{seed}-{n}".encode()).digest()[:16] for n in range(10**6))
    sevens = (str(each) for each in (uuid.UUID(bytes=digest) for digest in digests) if each.version == 7)
    return [*(next(sevens) for _ in range(count)), *(_base_32(int.from_bytes(next(digests))) for _ in range(count))]


def _both_kinds(load, keys):
    works = [load.transaction(key=key, declared=False) for key in keys]
    return works + [load.job("forms", key, declared=False, at_most_once=True) for key in keys]


async def _send(cluster, load, work):
    """By any way in. Gives `new`, `duplicate` or the refusal."""
    answer = {"code": "unanswered"}
    if load.rng.random() < 0.3:
        answer = await load.try_at(load.rng.choice(cluster.site.endpoints), work)
    if answer["code"] != "ok":
        answer = await load.call("submit", work, deadline_s=8)
    return answer["code"] if answer["code"] != "ok" else "duplicate" if answer["duplicate"] else "new"


async def _expect_one_effect(cluster, load, worker, works):
    async def expect(work):
        await load.await_end(work)
        cluster.site.trial("forms", f"effects of the {work.noun} {work.key}", await effects(cluster, worker, work), 1)

    await ending.each(((work,) for work in works), expect, 16)


async def keys_in_either_letter_case(cluster, load):
    """The spellings race as the leader fails, and are sent again after a crash.

    Other keys that differ so are different.
    """
    site, rng = cluster.site, load.rng
    await cluster.found(3, *SMALL_LOG)
    await load.start()
    worker = await load.worker("python", "forms")
    keys = [form(time.time(), rng) for form in (timed_key, ulid) for _ in range(8)] + hashed_keys("case", 2)
    keys += [str(uuid.UUID(int=rng.getrandbits(128), version=4)) for _ in range(4)]
    works = _both_kinds(load, keys)

    def spellings(work):
        mixed = "".join(rng.choice([letter.lower(), letter.upper()]) for letter in work.key)
        return [replace(work, spelt=key) for key in rng.sample([work.key.lower(), work.key.upper(), mixed], 3)]

    async def race(work):
        await asyncio.sleep(rng.uniform(0, 1.5))
        answers = await asyncio.gather(*(_send(cluster, load, each) for each in spellings(work)))
        site.trial("forms", f"spellings of {work.key} that were new, in {answers}", answers.count("new"), 0, 1)

    await asyncio.gather(cluster.fail_over(), *map(race, works))
    # A transaction's job is named after it, in whichever case that was sent.
    parent = load.transaction(key=timed_key(time.time(), rng), declared=False)
    child = load.job("forms", f"{parent.key}.job-0", declared=False, at_most_once=True)
    parent.body["jobs"] = [child.body]
    for each in spellings(parent):
        site.trial("forms", "a transaction with a job", await _send(cluster, load, each), "new", "duplicate")
    await load.await_end(parent)
    await load.fill(60, 30_000)
    await cluster.crash()
    for work in works:
        answers = await asyncio.gather(*(_send(cluster, load, each) for each in spellings(work)))
        site.trial("forms", f"spellings of {work.key}, after a crash", answers, ["duplicate"] * 3)
    for key in parent.key, parent.key.upper():
        answer = await load.call("get", replace(child, spelt=f"{key}.job-0"))
        site.trial("forms", f"a read of {key}.job-0", answer["code"], "ok")
    await _expect_one_effect(cluster, load, worker, [*works, parent, child])
    for key in "order-a", f"order-{keys[0]}", "aGVsbG8td29ybGQ":
        jobs = [load.job(key=each) for each in (key, key.swapcase())]
        site.trial("forms", f"{key} in two cases", [await _send(cluster, load, job) for job in jobs], ["new"] * 2)


async def keys_that_only_look_timed(cluster, load):
    """Hashes, and keys from years ago and years ahead.

    Each is repeated until long after its time and retention.
    """
    site, rng, retention_s = cluster.site, load.rng, 5
    *_, rebuilt = await cluster.found(3, *SMALL_LOG, key_retention_s=retention_s)
    load.uses_timed_keys = False
    await load.start()
    worker = await load.worker("go", "forms")
    ahead_s = [-20 * YEAR_S, 3 * YEAR_S]
    for work in _both_kinds(load, [form(time.time() + s, rng) for form in (timed_key, ulid) for s in (600, YEAR_S)]):
        site.trial("forms", f"the early key {work.key}", (await load.try_at(cluster.door, work))["code"], "conflict")
    dated = (form(time.time() + s, rng) for form in (timed_key, ulid) for s in ahead_s)
    works = []
    for key in chain(hashed_keys(site.options.seed, 5), dated):
        works += (pair := _both_kinds(load, [key]))
        for answer in await asyncio.gather(*(_send(cluster, load, work) for work in pair)):
            site.trial("forms", f"the new key {key}", answer, "new")
    until_ = time.time() + 20 + 3 * retention_s

    async def faults():
        await cluster[rebuilt].wipe()
        await load.fill(100, 30_000)
        await cluster.start(rebuilt)
        await cluster.await_ready(rebuilt)
        await cluster.lead(rebuilt)
        while time.time() < until_:
            await asyncio.sleep(4)
            await load.fill(40, 30_000)
            await rng.choice([cluster.fail_over, cluster.crash])()

    harm, answers = asyncio.create_task(faults()), {(work.noun, work.key): set() for work in works}
    while not harm.done():
        for work, answer in zip(works, await asyncio.gather(*(_send(cluster, load, w) for w in works)), strict=True):
            answers[work.noun, work.key] |= {answer} & {"new", "duplicate", "key_expired", "conflict", "key_reused"}
        await asyncio.sleep(0.5)
    await harm
    for (noun, key), seen in answers.items():
        site.trial("forms", f"answers to repeats of the {noun} {key}", sorted(seen), ["duplicate"])
    await _expect_one_effect(cluster, load, worker, works)


async def keys_that_sdks_make_under_wrong_clocks(cluster, load):
    """Every replica's clock is behind the clients', by more and more. An empty key is refused, and not replaced."""
    site = cluster.site
    names = await cluster.found(3)
    # A timed key that its caller made would rightly be refused, as dated ahead.
    load.uses_timed_keys = False
    await load.start()
    for behind_s in 20, 300, 2 * 3600:
        for name in names:
            cluster[name].set_clock(-behind_s)
        await cluster.fail_over()
        for name in names:
            cluster[name].set_clock(-behind_s)
        await asyncio.sleep(2)
        ahead = load.job(key=timed_key(time.time() + 11, load.rng), declared=False)
        site.trial("forms", "a caller's key, dated ahead", (await load.try_at(cluster.door, ahead))["code"], "conflict")
        for sdk in SDKS:
            work = load.transaction(declared=False)
            order = {"do": "transact", "deadline_ms": 5000, "wait": "applied"} | work.body
            answer = await load.clients[sdk].ask(order)
            site.trial("forms", f"{sdk}'s own key, {behind_s} s ahead", answer.get("code", "ok"), "ok")
            again = await _send(cluster, load, replace(work, spelt=answer["key"]))
            site.trial("forms", "that key again", again, "duplicate")
            await load.await_end(replace(work, spelt=answer["key"]))
            site.trial("forms", "its effects", (await cluster.client.look(SHARDS[0], f"/stock/{work.key}"))["count"], 1)
    for name in names:
        cluster[name].set_clock(0)
    for noun, body in ("job", ["--queue", "forms"]), ("txn", ["--part", 'shard-0={"item": "empty", "add": 0}']):
        site.trial(
            "forms", f"`{noun} submit` takes an empty key", await cluster.admin(noun, "submit", "", *body), False
        )
    await asyncio.sleep(2)


INCIDENTS = [keys_that_only_look_timed, keys_in_either_letter_case, keys_that_sdks_make_under_wrong_clocks]
