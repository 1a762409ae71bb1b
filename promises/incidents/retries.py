"""What becomes of a job that has failed for good: it stays, and a person retries or dismisses it."""

import asyncio
import shlex
import time

from ..record.load import part, timed_key
from .disks import SMALL_LOG
from .rig import harms
from .rig.load import SHARDS
from .rig.scene import need
from .rig.sdks import SDKS

# Of each attempt that is meant to fail, by waiting for a gate that is shut.
TIMEOUT_MS = 1500


async def _retry_by_many_hands(cluster, load, chain):
    """Hands retry any job of the chain, some under keys of their own, as the leader stalls.

    Gives the jobs that are then open.
    """
    asked = set(chain)

    async def retry(n):
        await asyncio.sleep(n / 50)
        own = f"{chain[0]}-own-{next(load.serials)}" if n % 2 else None
        path = f"/v1/jobs/{load.rng.choice(chain)}/retry" + (f"?new_key={own}" if own else "")
        asked.update(filter(None, [own, (await load.ask("POST", path)).get("key")]))

    await asyncio.gather(*map(retry, range(12)))
    await cluster.await_ready(*cluster.members)
    await retry(0)
    asked |= {f"{key}.retry" for key in chain}
    jobs = [await load.ask("GET", f"/v1/jobs/{key}") for key in sorted(asked)]
    return [job["key"] for job in jobs if job.get("state") in ("waiting", "running")]


async def chains_of_retries(cluster, load):
    """A job fails twice, and then ends by a transaction that completes it: on each SDK, and by `--completes`."""
    site, gate, log = cluster.site, cluster.site.data / "mended", cluster.site.data / "keys"
    await cluster.found()
    await load.start()
    log.touch()
    finish = [site.options.gavel, "txn", "submit", "--part", f'{SHARDS[0]}={{"item": "program", "add": 1}}']
    script = f'echo "$GAVEL_JOB_KEY" >>{log}; test -e {gate} && {shlex.join(map(str, finish))}'
    script += ' --completes "$GAVEL_JOB_KEY" --token "$GAVEL_FENCING_TOKEN"'
    chains, given = {}, {kind: [] for kind in SDKS}
    for kind in *SDKS, "program":
        payload = {"gate": str(gate), "do": "finish", "parts": [part(SHARDS[0], kind, 1)]}
        job = load.job(f"chain-{kind}", declared=False, payload=payload, max_attempts=1, timeout_ms=TIMEOUT_MS)
        await load.call("submit", job)
        chains[kind] = [job.key]

    async def state_of(key):
        return (await load.ask("GET", f"/v1/jobs/{key}?wait=finished&wait_ms=4000")).get("state")

    async def run(kind, keys):
        """No worker is there at other times, so that a retry stays open."""
        if kind == "program":
            await (worker := load.program(f"program-{next(load.serials)}", f"chain-{kind}", script)).start()
        else:
            (worker := await load.worker(kind, f"chain-{kind}")).on_start = given[kind].append

        async def have_ended():
            return {await state_of(key) for key in keys} <= {"succeeded", "failed"}

        await need("the attempts to end", have_ended)
        worker.may_exit = True
        worker.process.terminate()
        await worker.process.wait()

    await asyncio.gather(*(run(kind, chain) for kind, chain in chains.items()))
    for is_last in False, True:
        leader = await cluster.leader()
        retries = asyncio.gather(*(_retry_by_many_hands(cluster, load, chain) for chain in chains.values()))
        async with harms.paused(cluster, leader):
            await asyncio.sleep(1.5)
        for (kind, chain), open_ in zip(chains.items(), await retries, strict=True):
            site.trial("chains", f"the open jobs of {kind}'s chain: {open_}", len(open_), 1)
            chain += open_
        if is_last:
            gate.touch()
        await asyncio.gather(*(run(kind, chain) for kind, chain in chains.items()))

    given["program"], listed = log.read_text().split(), await load.listed("failed", cluster.members[0])
    for kind, chain in chains.items():
        site.trial("chains", f"the keys that {kind}'s handler was given", given[kind], [chain[0]] * 3)
        states = [await state_of(key) for key in chain]
        site.trial("chains", f"the states of {chain}", states, ["failed", "failed", "succeeded"])
        site.trial("failures", f"what is still listed of {kind}'s chain", sorted(listed & set(chain)), [])
        # A chain that has succeeded has nothing to retry.
        surplus = await _retry_by_many_hands(cluster, load, chain)
        site.trial("chains", "open after a retry too many", surplus, [])
        for key in surplus:
            await load.ask("POST", f"/v1/jobs/{key}/cancel")
        stock = await cluster.client.look(SHARDS[0], f"/stock/{kind}")
        site.trial("chains", f"the effects of {kind}'s chain", stock["count"], 1)


async def failed_jobs_outlive_their_retention(cluster, load):
    """Their keys carry their time. They fail in each way, and are then read from a replica that has been rebuilt."""
    site = cluster.site
    *_, rebuilt = names = await cluster.found(3, *SMALL_LOG, key_retention_s=5)
    load.uses_timed_keys = False
    await load.start()
    ways = [{"payload": {"do": "give_up"}}, {"payload": {"do": "fail"}, "max_attempts": 2, "backoff_ms": 10}]
    ways += [{"payload": {"gate": str(site.data / "shut")}, "max_attempts": 1, "timeout_ms": 200}]
    workers = [await load.worker(sdk, "failing") for sdk in SDKS]
    jobs = [load.job("failing", timed_key(time.time(), load.rng), declared=False, **way) for way in ways * 3]
    parent = load.transaction(key=timed_key(time.time(), load.rng), declared=False)
    child = load.job("failing", f"{parent.key}.job-0", declared=False, **ways[0])
    parent.body["jobs"] = [child.body]
    await asyncio.gather(*(load.call("submit", work, "saved") for work in [parent, *jobs]))
    await load.await_end(parent)
    await asyncio.gather(*map(load.await_end, jobs := [child, *jobs]))
    await cluster[rebuilt].wipe()
    await asyncio.sleep(8)
    for _ in range(4):
        await load.fill(30, 30_000)
        await asyncio.sleep(1)
    await cluster.start(rebuilt)
    await cluster.await_ready(rebuilt)
    await cluster.crash()

    async def expect_listed(when, wanted):
        for name in names:
            states = [(await load.read_at(name, job)).get("state") for job in wanted]
            site.trial("failures", f"their states at {name}, {when}", states, ["failed"] * len(wanted))
            listed = await load.listed("failed", name) & {job.key for job in jobs}
            site.trial("failures", f"the list at {name}, {when}", sorted(listed), sorted(job.key for job in wanted))

    await expect_listed("long after their retention", jobs)
    retried, dismissed, kept = jobs[:3], jobs[3:6], jobs[6:]
    for job in retried:
        starts = sum(len(worker.started.get(job.key, [])) for worker in workers)
        answer = await load.ask("POST", f"/v1/jobs/{job.key}/retry")
        site.trial("failures", "a late retry", answer.get("code", "ok"), "ok")
        await load.ask("GET", f"/v1/jobs/{answer.get('key')}?wait=finished&wait_ms=4000")
        has_run = sum(len(worker.started.get(job.key, [])) for worker in workers) > starts
        site.trial("chains", "a late retry runs, under the first job's key", has_run, True)
    for job in dismissed:
        answer = await load.ask("POST", f"/v1/jobs/{job.key}/dismiss")
        site.trial("failures", "a dismissal", answer.get("state", answer.get("code")), "failed")
    await cluster.fail_over()
    await expect_listed("after some were dealt with", kept)
    for job in retried + dismissed:
        answer = await load.call("submit", job)
        found = "duplicate" if answer.get("duplicate") else answer["code"]
        site.trial("failures", "a job that was dealt with is sent again", found, "duplicate", "key_expired")


INCIDENTS = [chains_of_retries, failed_jobs_outlive_their_retention]
