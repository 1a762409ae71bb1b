"""Plays two replicas to a real gateway, by proto/gavel/v1/link.proto, to bring about each case that it must relay with care."""

import asyncio
import contextlib
import socket
import time

from ..wire import proto
from ..wire.exchange import PARTICIPANT, Exchange
from ..wire.grpc import Call

REFUSALS = "no_quorum", "recovering", "overloaded", "conflict", "shard_unavailable"
CLAIM = {"name": "victim", "incarnation": 7, "serial": 1}
SUBMISSION = {"submit_job": {"job": {"key": "key", "queue": "default"}, "wait_ms": 3000}}
# docs/reference/bounds.md allows a stream 2 MiB of unread replies, and 256 more.
# The rest is for what two TCP connections hold.
MOST_UNREAD_MIB = 2 + 256 + 14


async def until(condition, patience_s=20):
    deadline = time.time() + patience_s
    while not condition() and time.time() < deadline:
        await asyncio.sleep(0.01)
    return condition()


class Replica:
    """Answers pings, and keeps each request for a trial to answer. With a `refusal`, it answers every call so."""

    def __init__(self, name):
        self.name, self.link, self.address, self.addresses = name, None, None, []
        self.is_silent = False
        self.status, self.refusal = {"window_bytes": 1 << 20, "applied_index": 1, "follows": True}, None
        self.requests, self.released, self.mores = [], set(), 0

    async def listen(self):
        self.server = await asyncio.start_server(self._serve, "127.0.0.1", 0)
        self.address = "{}:{}".format(*self.server.sockets[0].getsockname())

    def reply(self, id_, *bodies, **flags):
        self.link.send({"status": self.status, "items": [{"reply": {"id": id_} | body} | flags for body in bodies]})

    def asked(self, kind):
        return [(id_, request[kind]) for id_, request in self.requests if kind in request]

    def die(self):
        self.server.close()
        self.link.close()

    def fall_silent(self):
        self.is_silent = True

    def lose_majority(self):
        self.status["unavailable"] = {"code": "no_quorum"}

    async def _serve(self, reader, writer):
        with contextlib.suppress(OSError, EOFError):
            link = await Call.accept(reader, writer, "LinkReplies", "LinkRequests")
            while True:
                for item in (await link.receive())["items"]:
                    self._take(link, item)

    def _take(self, link, item):
        if "request" in item:
            self.requests.append((item["id"], proto.decode("Request", item["request"])))
            if self.refusal:
                self.reply(item["id"], {"problem": {"code": self.refusal}})
        elif "release" in item:
            self.released.add(item["id"])
        elif "more" in item:
            self.mores += 1
        elif "hello" in item and not self.is_silent:
            self.link, self.status["ping"] = link, 0
            directory = {"version": item["hello"]["highest_version"], "replica": self.name, "replicas": self.addresses}
            link.send({"status": self.status, "directory": directory})
        elif "ping" in item and not self.is_silent:
            self.status["ping"] = item["id"]
            link.send({"status": self.status})


class Rig:
    """A gateway, its two replicas, and a stream to it with all that it has heard."""

    def __init__(self, gavel):
        self.gavel, self.replicas, self.heard = gavel, [Replica("one"), Replica("two")], []

    async def __aenter__(self):
        with socket.create_server(("127.0.0.1", 0)) as spare:
            self.address = spare.getsockname()
        for replica in self.replicas:
            await replica.listen()
        for replica in self.replicas:
            replica.addresses = [each.address for each in self.replicas]
        argv = ["gateway", "--name", "victim", "--cluster", "a", "--listen", "{}:{}".format(*self.address)]
        argv += ["--replicas", ",".join(self.replicas[0].addresses)]
        self.process = await asyncio.create_subprocess_exec(self.gavel, *argv, stderr=asyncio.subprocess.DEVNULL)
        try:
            await until(lambda: all(each.link for each in self.replicas))
            self.stream = await self.open()
        except BaseException:
            await self.__aexit__()
            raise
        self.stream.listener = lambda _, reply: self.heard.append(reply)
        return self

    async def __aexit__(self, *_):
        self.process.kill()
        await self.process.wait()
        for replica in self.replicas:
            replica.server.close()

    async def open(self):
        async with asyncio.timeout(20):
            while not (stream := await Exchange.open(self.address)):
                await asyncio.sleep(0.05)
        await until(lambda: stream.welcome)
        return stream

    async def home_after(self, kind):
        """The replica that is sent such a request, the other one, and the request's id."""
        await until(lambda: any(each.asked(kind) for each in self.replicas))
        home, other = sorted(self.replicas, key=lambda each: not each.asked(kind))
        return home, other, home.asked(kind)[0][0]

    async def open_session(self, kind, stream=None):
        (stream or self.stream).tell({kind: {"claim": CLAIM}})
        home, other, id_ = await self.home_after(kind)
        home.reply(id_, {"session_opened": {"cluster": "a", "epoch": 5, "session": 1, "lease_ms": 500}})
        return home, other, id_

    def deliveries(self):
        batches = [reply["deliveries"] for reply in self.heard if "deliveries" in reply]
        return [[batch["epoch"], *(item["number"] for item in batch["items"])] for batch in batches]

    async def welcomed_again(self):
        return await until(lambda: any("welcome" in reply for reply in self.heard))


def _deliveries(epoch, *numbers, payload=b"{}"):
    items = [{"number": number, "part": number, "prepare": payload} for number in numbers]
    return {"deliveries": {"cluster": "a", "epoch": epoch, "items": items}}


async def _code(call):
    try:
        return (await asyncio.wait_for(call, 20)).get("problem", {}).get("code", "ok")
    except (OSError, EOFError):
        return "unanswered"


async def _doubt(rig, failure, refusal, saved):
    call = asyncio.create_task(rig.stream.ask(SUBMISSION))
    home, other, id_ = await rig.home_after("submit_job")
    if saved:
        home.status["saved_through"] = id_
        home.reply(id_)
        await asyncio.sleep(0.1)
    other.refusal = refusal
    for replica in [home] if refusal else [home, other]:
        failure(replica)
    what = f"a call is {'saved' if saved else 'forwarded'}, then {failure.__name__}, then {refusal or 'nobody serves'}"
    yield what, ["outcome_unknown"], await _code(call)


async def _plain_refusal(rig):
    for replica in rig.replicas:
        replica.refusal = "conflict"
    yield "a call is refused wherever it is sent", ["conflict"], await _code(rig.stream.ask(SUBMISSION))


async def _shard(rig, failure):
    home, other, id_ = await rig.open_session("open_shard")
    home.reply(id_, _deliveries(7, 3), _deliveries(7, 1, 2), _deliveries(5, 2))
    await until(lambda: len(rig.deliveries()) >= 3)
    yield "deliveries come out of order", [[[7, 3], [7, 1, 2], [5, 2]]], rig.deliveries()
    rig.heard.clear()
    failure(home)
    yield f"a Welcome follows {failure.__name__}", [True], await rig.welcomed_again()
    rig.heard.clear()
    home.reply(id_, _deliveries(7, 4))
    await asyncio.sleep(0.5)
    yield f"what it sends the new home by itself after {failure.__name__}", [0], len(other.requests)
    rig.stream.tell({"open_shard": {"claim": CLAIM | {"serial": 9}}})
    await until(lambda: other.requests)
    [(id_, opening)] = other.asked("open_shard")
    yield "the serial of the next claim", [9], opening["claim"]["serial"]
    other.reply(id_, {"session_opened": {"cluster": "a", "epoch": 8, "session": 1}}, _deliveries(8, 5))
    await until(lambda: [8, 5] in rig.deliveries())
    yield f"the old home delivers after {failure.__name__}", [[[8, 5]]], rig.deliveries()


async def _worker(rig):
    home, other, _ = await rig.open_session("open_worker")
    rig.stream.tell({"worker_report": {}}, PARTICIPANT)
    for round_ in range(30):
        if round_ == 15:
            home.die()
        rig.stream.ping()
        await asyncio.sleep(0.1)
    yield "heartbeats, when a worker sends one", [1], len(home.asked("worker_report") + other.asked("worker_report"))


async def _unread(rig, in_turns):
    """A shard stops reading. The replica either waits to be asked for more, or does not."""
    deaf = await rig.open()
    home, _, id_ = await rig.open_session("open_shard", deaf)
    deaf.call.writer.transport.pause_reading()
    sent = 0
    while sent < 2 * MOST_UNREAD_MIB and id_ not in home.released:
        sent += 1
        home.reply(id_, _deliveries(5, sent, payload=bytes(1 << 19)), has_more=in_turns)
        if not await until(lambda sent=sent: home.mores >= sent if in_turns else not home.link.outbox, 2):
            break
        await asyncio.sleep(0)
    how = "in turns" if in_turns else "unasked"
    what = f"a shard that does not read is sent a bounded amount {how}: {sent / 2} MiB"
    yield what, [True], sent < 2 * MOST_UNREAD_MIB
    for replica in rig.replicas:
        replica.refusal = "conflict"
    yield f"another stream's call after that, {how}", ["conflict"], await _code(rig.stream.ask(SUBMISSION))


async def trials(gavel):
    """Yields what was tried, the outcomes that are allowed, and the outcome."""
    cases = [(_plain_refusal,), (_worker,), (_unread, True), (_unread, False)]
    cases += [(_shard, failure) for failure in (Replica.fall_silent, Replica.lose_majority)]
    for failure in Replica.die, Replica.fall_silent:
        cases += [(_doubt, failure, refusal, saved) for refusal in (*REFUSALS, None) for saved in (False, True)]
    for case, *arguments in cases:
        async with Rig(gavel) as rig:
            async for trial in case(rig, *arguments):
                yield trial
