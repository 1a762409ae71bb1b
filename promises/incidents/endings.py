"""How attempts end, what is kept of their results, and how jobs share a worker."""

import asyncio
import base64
import json

from ..record.site import command
from .rig.load import queue_of
from .rig.scene import need
from .rig.sdks import SDKS


async def attempts_end_without_a_verdict(cluster, load):
    """Programs snooze, are killed or are missing, and handlers snooze. The leader fails meanwhile."""
    site, log, missing = cluster.site, cluster.site.data / "starts", cluster.site.data / "program"
    await cluster.found(3)
    await load.start()
    note = f'echo "$GAVEL_JOB_KEY" >>{log}'
    scripts = {
        "snoozes": 'test "$GAVEL_ATTEMPT" -gt 3 || { echo "gavel: snooze 400ms" >&2; exit 1; }',
        "is-killed": 'test "$GAVEL_ATTEMPT" -gt 1 || kill -9 $$',
    }
    for queue, script in scripts.items():
        await load.program(queue, queue, f"{note}; {script}").start()
    missing.write_text(f"#!/bin/sh\n{note}\n")
    missing.chmod(0o755)
    worker = load.program("is-missing", "is-missing", "")
    worker.argv[-3:] = [missing]
    await worker.start()
    await load.call("submit", load.job("is-missing", declared=False), "finished")
    away = missing.rename(missing.with_suffix(".away"))

    cases = [
        ("snoozes", {"max_attempts": 1}, "succeeded", 4),
        ("snoozes", {"at_most_once": True}, "succeeded", 4),
        ("is-missing", {"max_attempts": 1}, "succeeded", 1),
        ("is-missing", {"at_most_once": True}, "succeeded", 1),
        ("is-killed", {"at_most_once": True}, "lost", 1),
        ("is-killed", {"max_attempts": 1}, "failed", 1),
        ("is-killed", {"max_attempts": 2}, "succeeded", 2),
    ]
    jobs = [load.job(queue, declared=False, **options) for queue, options, *_ in cases]
    snooze = {"do": "snooze", "delay_ms": 400}
    handled = {sdk: load.job(queue_of(sdk), declared=False, payload=snooze, max_attempts=1) for sdk in SDKS}
    await asyncio.gather(*(load.call("submit", job) for job in [*jobs, *handled.values()]))

    async def has_been_tried_again():
        return (await load.call("get", jobs[3])).get("attempts", 0) > 1 or await load.has_state(jobs[3], ["lost"], 0)

    await cluster.fail_over()
    await need("two tries of the missing program", has_been_tried_again)
    away.rename(missing)
    for job, (queue, options, *wanted) in zip(jobs, cases, strict=True):
        found = [(await load.await_end(job)).get("state"), log.read_text().split().count(job.key)]
        site.trial("endings", f"the state and starts of a program that {queue}, with {options}", found, wanted)
    for sdk, job in handled.items():
        end = await load.await_end(job)
        site.trial("endings", f"a {sdk} handler snoozes", [end.get("state"), end.get("attempts")], ["succeeded", 4])


async def results_are_awkward(cluster, load):
    """Each is read after every replica has crashed, over HTTP and by the command."""
    site = cluster.site
    await cluster.found(3)
    await load.start()
    cases = {
        "json": ("printf '{\"a\": [1]}'", {"a": [1]}, None),
        "text": ("printf 'caf\\303\\251 {'", "café {", "text"),
        "bytes": ("printf '\\377\\000\\376'", base64.b64encode(b"\xff\0\xfe").decode(), "base64"),
        "largest": ("head -c 65536 /dev/zero | tr '\\0' x", "x" * 65536, "text"),
        "too-large": ("head -c 65537 /dev/zero | tr '\\0' x", "gavel: result dropped", "text"),
    }
    jobs = {queue: load.job(queue, declared=False, at_most_once=True) for queue in cases}
    for queue, (script, *_) in cases.items():
        await load.program(queue, queue, script).start()
        # The agents can pass on only results that are text.
        await load.ask("PUT", f"/v1/jobs/{jobs[queue].key}", jobs[queue].body)

    async def have_ended():
        reads = [await load.ask("GET", f"/v1/jobs/{job.key}") for job in jobs.values()]
        return all(read.get("state") in ("succeeded", "failed", "lost") for read in reads)

    await need("the jobs to end", have_ended)
    await cluster.crash()
    await cluster.await_ready(*site.endpoints)
    for queue, (_, result, encoding) in cases.items():
        argv = [site.options.gavel, "job", "get", jobs[queue].key, "--json", *site.reach("client", site.endpoints)]
        reads = {"the command": json.loads((await command(*argv, check=False))[1])}
        reads["HTTP"] = await load.ask("GET", f"/v1/jobs/{jobs[queue].key}")
        for way, job in reads.items():
            kept = str(job.get("result"))[: len(result)] if queue == "too-large" else job.get("result")
            is_right = kept == result and bool(job.get("result_dropped")) == (queue == "too-large")
            found = [job.get("state"), is_right, job.get("result_encoding")]
            site.trial("results", f"{queue}, by {way}", found, ["succeeded", True, encoding])


async def transactions_have_only_jobs(cluster, load):
    """Each gets one try, as the leader fails. Every third names a job that is on record, and must enqueue nothing."""
    site, batches = cluster.site, {}
    await cluster.found(3)
    await load.start()
    await load.call("submit", taken := load.job(), "finished")

    async def submit(n):
        await asyncio.sleep(n / 20)
        key, jobs = load.new_key(), [load.job(declared=False) for _ in range(load.rng.choice([2, 8, 63]))]
        listed = [job.body | {"key": job.key} for job in jobs + ([] if n % 3 else [taken])]
        answer = await load.ask("PUT", f"/v1/transactions/{key}", {"jobs": listed})
        batches[key] = jobs, answer.get("state"), n % 3 == 0

    async def fail():
        await asyncio.sleep(0.5)
        await cluster.fail_over()

    await asyncio.gather(fail(), *map(submit, range(30)))
    await cluster.await_ready(*site.endpoints)
    for key, (jobs, told, is_doomed) in batches.items():
        end = await load.await_end(load.transaction([], key, declared=False))
        ends = await asyncio.gather(*map(load.await_end, jobs))
        found = [end.get("state", end["code"]), sorted({each.get("state", each["code"]) for each in ends})]
        whole, nothing = ["committed", ["succeeded"]], ["not_found", ["not_found"]]
        wanted = [nothing] if is_doomed else [whole] if told else [whole, nothing]
        site.trial("batches", f"{key}, with {len(jobs)} jobs", found, *wanted)


async def slow_jobs_share_a_worker(cluster, load):
    """They never end, are older and more urgent than the quick ones, and outnumber the slots."""
    await cluster.found(3)
    await load.start()
    slow = [load.job("slow", declared=False, priority=5) for _ in range(12)]
    quick = [load.job("quick", declared=False) for _ in range(40)]
    for jobs in slow, quick:
        await asyncio.gather(*(load.call("submit", job) for job in jobs))
    script = f'sleep 0.05; while test "$GAVEL_QUEUE" = slow -a ! -e {load.gate}; do sleep 0.2; done'
    await load.program("shared", "slow", script, "--queue", "quick", "--slots", 4).start()
    await load.has_state(quick[0], ["succeeded"], 10)
    await cluster.fail_over()
    states = {end.get("state") for end in await asyncio.gather(*map(load.await_end, quick))}
    cluster.site.trial("slots", "the quick jobs, while the slow ones run", list(states), ["succeeded"])


INCIDENTS = [attempts_end_without_a_verdict, results_are_awkward, transactions_have_only_jobs, slow_jobs_share_a_worker]
