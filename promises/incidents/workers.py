"""Workers that are broken, crash or are deployed. The jobs are sound, so none may fail for that."""

import asyncio
import signal

from .rig.scene import need, until
from .rig.sdks import SDKS

# How long a sound job takes.
WORK_S = 0.5


def _finish_slowly(cluster, worker, then=lambda key: None):
    """Has a worker take some time over each of `_slow_job`'s, by opening its gate then, if it is still alive."""

    def finish(key):
        if worker.process.returncode is None and not worker.may_exit:
            (cluster.site.data / f"{key}.gate").touch()

    def on_start(key):
        asyncio.get_running_loop().call_later(WORK_S, finish, key)
        then(key)

    worker.on_start = on_start


def _slow_job(cluster, load, queue, **options):
    key = load.new_key()
    return load.job(queue, key, payload={"gate": str(cluster.site.data / f"{key}.gate")}, **options)


async def broken_workers_beside_sound_ones(cluster, load):
    """The sound ones are full, so only a broken one has room for a retry. Each queue's is broken in its own way."""
    await cluster.found(3)
    await load.start()
    scripts = {"fails": "exit 1", "fails-slowly": "sleep 0.2; exit 1", "is-killed": "kill -9 $$"}
    jobs = []
    for sdk, (queue, script) in zip(load.rng.sample(SDKS, len(SDKS)), scripts.items(), strict=True):
        _finish_slowly(cluster, sound := await load.worker(sdk, queue))
        await load.call("submit", _slow_job(cluster, load, sound.queue), "finished")
        await load.program(f"broken-{queue}", queue, script, "--slots", 8).start()
        jobs += [_slow_job(cluster, load, queue, sound=True, max_attempts=3, backoff_ms=20) for _ in range(150)]
    await asyncio.sleep(1)
    await asyncio.gather(*(load.call("submit", job) for job in jobs))
    await asyncio.sleep(1)
    await cluster.fail_over()
    await asyncio.gather(*(load.await_end(job, deadline_s=60) for job in jobs))


async def jobs_crash_their_workers(cluster, load):
    """On each SDK, two such jobs lie among sound ones. Their worker is started again at once, under a new name."""
    await cluster.found(3)
    await load.start()

    async def serve(sdk, poison):
        while True:
            worker, has_crashed = await load.worker(sdk, f"crashing-{sdk}"), asyncio.Event()
            _finish_slowly(cluster, worker, lambda key, event=has_crashed: key in poison and event.set())
            await has_crashed.wait()
            await asyncio.sleep(WORK_S / 5)
            await worker.kill()

    async def story(sdk):
        options = {"max_attempts": 3, "backoff_ms": 20}
        poison = [load.job(f"crashing-{sdk}", may_fail=True, payload={"gate": "/never"}, **options) for _ in range(2)]
        sound = [_slow_job(cluster, load, f"crashing-{sdk}", sound=True, **options) for _ in range(10)]
        for job in load.rng.sample(poison + sound, len(poison + sound)):
            await load.call("submit", job)
        service = asyncio.create_task(serve(sdk, {job.key for job in poison}))
        await asyncio.gather(*(load.await_end(job, deadline_s=120) for job in poison + sound))
        service.cancel()

    stories = asyncio.gather(*map(story, SDKS))
    await asyncio.sleep(6)
    await cluster.fail_over()
    await stories


async def deployments_interrupt_long_jobs(cluster, load):
    """Each stops the worker without waiting, some as the leader fails. Only an at-most-once job may end for that."""
    site, log = cluster.site, cluster.site.data / "starts"
    await cluster.found(3)
    await load.start()
    log.touch()
    script = f'echo "$GAVEL_JOB_KEY" >>{log}; test -e {site.data}/last || sleep 60'
    kinds = {"one attempt": {"max_attempts": 1}, "two": {"max_attempts": 2}, "at most once": {"at_most_once": True}}
    jobs = {kind: load.job("long", declared=False, **options) for kind, options in kinds.items()}
    await asyncio.gather(*(load.call("submit", job) for job in jobs.values()))

    def starts(kind):
        return log.read_text().split().count(jobs[kind].key)

    deployments = 4
    for n in range(deployments):
        worker = load.program(f"deployed-{n}", "long", script, "--slots", 4)
        worker.may_exit = True
        await worker.start()
        await until(lambda n=n: min(starts("one attempt"), starts("two")) > n, 8)
        worker.signal(signal.SIGTERM)
        if n % 2:
            await cluster.fail_over()
        await asyncio.sleep(0.3)
        worker.signal(signal.SIGTERM)
        await need("the worker to stop", lambda worker=worker: not worker.running)
    (site.data / "last").touch()
    await load.program("deployed-last", "long", script).start()
    for kind, job in jobs.items():
        found = [(await load.await_end(job)).get("state"), starts(kind)]
        wanted = ["lost", 1] if kind == "at most once" else ["succeeded", deployments + 1]
        site.trial("deployments", f"the state and starts of a job: {kind}", found, wanted)


INCIDENTS = [jobs_crash_their_workers, broken_workers_beside_sound_ones, deployments_interrupt_long_jobs]
