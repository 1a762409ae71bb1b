"""Plays a gateway that misbehaves to a real stock shard and a real worker, since a sound cluster seldom tests their fences."""

import asyncio
import json
import socket
import tempfile
import time
from pathlib import Path

from ..wire.grpc import Call
from ..wire.http import Http
from . import relaying


class Impostor:
    """Serves one participant, and opens its every claim in `epoch`."""

    def __init__(self):
        self.epoch, self.opened, self.process = 5, asyncio.Event(), None
        self.call = self.id = None

    async def start(self, gavel, command, *argv):
        server = await asyncio.start_server(self._serve, "127.0.0.1", 0)
        endpoint = "{}:{}".format(*server.sockets[0].getsockname())
        self.opened.clear()
        argv = [gavel, command, "--name", "victim", "--endpoints", endpoint, *argv]
        self.process = await asyncio.create_subprocess_exec(*argv, stderr=asyncio.subprocess.DEVNULL)
        await asyncio.wait_for(self.opened.wait(), 30)

    async def stop(self):
        if self.process and self.process.returncode is None:
            self.process.kill()
            await self.process.wait()

    def send(self, kind, epoch, cluster="a", **body):
        self.call.send({"items": [{"id": self.id, kind: {"cluster": cluster, "epoch": epoch, **body}}]})

    async def _serve(self, reader, writer):
        call, listening = await Call.accept(reader, writer), None
        greeted = False
        while True:
            listening = listening or asyncio.create_task(call.receive())
            await asyncio.wait([listening], timeout=0.05)
            if greeted:
                call.send({})
            if listening.done():
                if listening.exception():
                    return
                for item in listening.result()["items"]:
                    self._answer(call, item)
                greeted = True
                listening = None

    def _answer(self, call, item):
        if "hello" in item:
            call.send({"items": [{"id": 0, "welcome": {"cluster": "a", "gateway": "impostor"}}]})
        elif opening := item.get("open_shard") or item.get("open_worker"):
            self.call, self.id = call, item["id"]
            self.send("session_opened", self.epoch, session=1, serial=opening["claim"]["serial"], lease_ms=60000)
            self.opened.set()


async def _until(condition):
    deadline = time.time() + 20
    while not await condition() and time.time() < deadline:
        await asyncio.sleep(0.05)


async def _shard(impostor, gavel, folder):
    """Each bad message is followed by a good one with the same numbers, so that only one of them can take effect."""
    with socket.create_server(("127.0.0.1", 0)) as spare:
        address = spare.getsockname()
    http = Http(address)
    # `--insecure` lets the shard answer to the name that `Http` calls it by.
    argv = [gavel, "shard", "--data", folder / "shard", "--insecure", "--http", "{}:{}".format(*address)]

    def deliver(item, number, epoch, **options):
        prepare = {"number": number, "part": number, "prepare": json.dumps({"item": item, "add": 1}).encode()}
        commit = {"number": number + 1, "part": number, "commit": True}
        impostor.send(
            "deliveries", epoch, items=[each | {"transaction_key": item} for each in (prepare, commit)], **options
        )

    async def count(item):
        return (await http.get(f"/stock/{item}") or {}).get("count")

    async def outcome(item, number):
        deliver(f"good-{number}", number, 6)
        await _until(lambda: count(f"good-{number}"))
        return [await count(item), await count(f"good-{number}")]

    async def has_exited():
        return impostor.process.returncode is not None

    await impostor.start(*argv)
    deliver("twice", 1, 6)
    deliver("twice", 1, 6)
    yield "a shard is sent a decision twice", [1, 1], await outcome("twice", 3)
    deliver("stale", 5, 5)
    yield "a shard is sent an older epoch", [0, 1], await outcome("stale", 5)
    deliver("foreign", 7, 6, cluster="b")
    yield "a shard is sent another cluster's work", [0, 1], await outcome("foreign", 7)
    await impostor.stop()
    # Only the fence on its disk can tell it that this grant is old.
    await impostor.start(*argv)
    deliver("late", 9, 5)
    await _until(has_exited)
    yield "a restarted shard is granted its claim in an older epoch", 1, impostor.process.returncode
    await impostor.stop()
    impostor.epoch = 6
    await impostor.start(*argv)
    deliver("late", 9, 5)
    yield "a restarted shard is sent an older epoch", [0, 1], await outcome("late", 9)
    deliver("twice", 1, 6)
    yield "a restarted shard is sent an old decision", [1, 1], await outcome("twice", 11)


async def _worker(impostor, gavel, folder):
    effects = folder / "effects"
    effects.touch()

    def dispatch(key, number, epoch, **options):
        job = {"number": number, "job_key": key, "queue": "default", "attempt": 1, "token": number}
        impostor.send("assignments", epoch, session=1, dispatches=[job], **options)

    async def count(key):
        return effects.read_text().split().count(key)

    async def outcome(key, number):
        dispatch(f"good-{number}", number, 6)
        await _until(lambda: count(f"good-{number}"))
        await asyncio.sleep(0.5)
        return [await count(key), await count(f"good-{number}")]

    await impostor.start(gavel, "worker", "--slots", "16", "--", "sh", "-c", f'echo "$GAVEL_JOB_KEY" >>{effects}')
    dispatch("early", 1, 4)
    yield "a new worker is sent an epoch older than its session", [0, 1], await outcome("early", 1)
    dispatch("twice", 2, 6)
    dispatch("twice", 2, 6)
    yield "a worker is sent a dispatch twice", [1, 1], await outcome("twice", 3)
    dispatch("stale", 4, 5)
    yield "a worker is sent an older epoch", [0, 1], await outcome("stale", 4)
    dispatch("foreign", 5, 6, cluster="b")
    yield "a worker is sent another cluster's work", [0, 1], await outcome("foreign", 5)


async def _trials(gavel):
    for victim in _shard, _worker:
        impostor = Impostor()
        with tempfile.TemporaryDirectory() as folder:
            try:
                async for what, wanted, got in victim(impostor, gavel, Path(folder)):
                    yield what, [wanted], got
            finally:
                await impostor.stop()


async def record(gavel, out, gateways):
    """With gateways, a gateway is the one that is tried."""
    scenario, trials = ("relaying", relaying.trials) if gateways else ("fences", _trials)
    events = [{"kind": "run", "scenario": scenario, "seed": 0, "machines": 1, "gateways": 0, "secure": False}]
    async for what, wanted, got in trials(gavel):
        events.append({"kind": "trial", "promise": scenario, "what": what, "wanted": wanted, "got": got})
    out.mkdir(parents=True)
    lines = [json.dumps(event | {"machine": 0, "at": time.time()}) + "\n" for event in [*events, {"kind": "done"}]]
    (out / "record.jsonl").write_text("".join(lines))
