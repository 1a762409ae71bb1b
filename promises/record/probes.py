"""A shard and a worker written from docs/reference/protocol, which record all that they are sent, fenced or not.

They keep listening to the gateways that they have left, since that is where a deposed leader would speak.
"""

import asyncio
import json
import random
import time
from collections import Counter
from weakref import WeakKeyDictionary

from ..wire.exchange import GREETING, Exchange
from .spelling import trace_of

SILENCE_S, UNAVAILABLE_S, LINGER_S = 0.7, 1, 20


class Probe:
    def __init__(self, site, load, name):
        self.site, self.load, self.name = site, load, name
        self.incarnation, self.serial, self.intent = random.getrandbits(63), 0, {}
        self.stream = self.session = None
        self.fence = self.position = 0
        # No session that opens on this stream from now on can be in an epoch below this.
        self.least_epoch, self.claim_is_out = 0, False
        self.stream_numbers, self.streams_used = WeakKeyDictionary(), 0

    async def run(self):
        tls, token = self.site.tls("h2"), self.site.token(self.name.split("-")[0])
        while True:
            address = self.site.address(random.choice(self.load.endpoints))
            leader_only = not self.site.gateways and random.random() < 0.8
            stream = await Exchange.open(address, tls, token, leader_only=leader_only, **self.site.hello)
            if stream and stream.welcome:
                stream.listener = self.hear
                self.adopt(stream)
                await self._use(stream)
                asyncio.get_running_loop().call_later(LINGER_S, stream.close)
            else:
                if stream:
                    stream.close()
                await asyncio.sleep(0.05)

    async def _use(self, stream):
        """Stays through a short Unavailable, to see what follows the next Welcome."""
        move_at, served_at = time.time() + random.uniform(5, 20), time.time()
        while not (stream.ended or stream.go_away_at):
            if time.time() > min(stream.heard_at + SILENCE_S, served_at + UNAVAILABLE_S, move_at):
                return
            stream.ping()
            if stream.welcome:
                served_at = time.time()
                self.tick()
            await asyncio.sleep(0.2)

    def adopt(self, stream):
        self.streams_used += 1
        self.stream_numbers[stream] = self.streams_used
        self.stream, self.claim_is_out = stream, False
        if stream.welcome:
            self._claim_after_welcome()

    def _claim_after_welcome(self):
        if not self.claim_is_out:
            self.least_epoch = self.fence
        self.claim()

    def _note_relayed(self, stream, what, **facts):
        self.site.note("relayed", probe=self.name, stream=self.stream_numbers[stream], what=what, **facts)

    def claim(self):
        self.serial += 1
        self.claim_is_out = True
        self._note_relayed(self.stream, "claim")
        self.stream.tell(
            self.opening({"name": self.name, "incarnation": self.incarnation, "serial": self.serial} | self.intent)
        )

    def tick(self):
        pass

    def end_session(self):
        pass

    def hear(self, stream, reply):
        if "session_opened" in reply:
            self._note_relayed(stream, "opened", epoch=reply["session_opened"]["epoch"])
        if reply["id"] == GREETING:
            if "welcome" in reply:
                self._note_relayed(stream, "welcome")
                if stream is self.stream:
                    self._claim_after_welcome()
        elif work := reply.get("deliveries") or reply.get("assignments"):
            numbers = [each["number"] for each in work.get("items") or work.get("dispatches", [])]
            self._note_relayed(stream, "work", epoch=work["epoch"], numbers=numbers)
            self.record(work)
            if work["epoch"] >= self.fence:
                self.fence = work["epoch"]
                self.take(work)
            else:
                self.site.note("stale", probe=self.name, epoch=work["epoch"], fence=self.fence)
        elif stream is not self.stream:
            return
        elif opened := reply.get("session_opened"):
            self.site.note("session", probe=self.name, epoch=opened["epoch"], seen_before=self.least_epoch)
            self.claim_is_out = False
            if opened["session"] != self.session:
                self.end_session()
            self.fence, self.session = max(self.fence, opened["epoch"]), opened["session"]
            self.intent = {"resume": self.session}
            self.opened(opened)
        elif refused := reply.get("session_refused"):
            self._refused(refused["reason"], refused["session"])
        else:
            self.site.note("exit", node=self.name, code=str(reply), expected=False)

    def _refused(self, reason, session):
        if reason == "held" and "resume" not in self.intent:
            self.intent = {"replace": session}
        elif reason == "expired" and self.intent.get("resume", session) == session:
            self.end_session()
            self.intent, self.session = {}, None
        elif reason != "challenged":
            if reason not in ("held", "expired"):
                self.site.note("exit", node=self.name, code=reason, expected=False)
            return
        self.claim()


class ProbeShard(Probe):
    def __init__(self, site, load):
        super().__init__(site, load, f"probe-{site.index}")
        self.voted, self.counts = {}, Counter()
        self.granted, self.last_delivery = {"session": 0, "serial": 0}, {}

    def stock(self):
        reserved = Counter(payload["item"] for payload in self.voted.values())
        return {item: (self.counts[item], reserved[item]) for item in self.counts | reserved}

    def opening(self, claim):
        return {"open_shard": {"claim": claim, "position": self.position, "receipts": self.granted | self.last_delivery}}

    def opened(self, opened):
        grant = {"session": opened["session"], "serial": opened["serial"]}
        self.granted = max(self.granted, grant, key=lambda each: (each["session"], each["serial"]))

    def record(self, deliveries):
        for item in deliveries["items"]:
            step = (
                "prepare"
                if "prepare" in item
                else "skip"
                if "skip" in item
                else "commit"
                if item["commit"]
                else "abort"
            )
            facts = {"key": item["transaction_key"], "number": item["number"], "part": item["part"], "step": step}
            self.site.note(
                "delivery", shard=self.name, epoch=deliveries["epoch"], trace=trace_of(item["traceparent"]), **facts
            )

    def take(self, deliveries):
        votes, applied = [], []
        for item in deliveries["items"]:
            if item["number"] > self.position + 1:
                self.claim()
                break
            if item["number"] > self.position:
                self.position += 1
                self.last_delivery = {"delivery": item["number"], "issued_at_ms": item["issued_at_ms"]}
                if "prepare" in item:
                    self.voted[item["part"]] = json.loads(item["prepare"])
            if "prepare" in item and item["part"] in self.voted:
                if "withhold_vote" not in self.voted[item["part"]]:
                    votes.append({"part": item["part"], "vote": {"yes": self.voted[item["part"]]["add"] > 0}})
            elif "commit" in item:
                if (payload := self.voted.pop(item["part"], None)) and item["commit"]:
                    self.counts[payload["item"]] += payload["add"]
                applied.append(item["part"])
        for first in range(0, max(len(votes), 1), 64):
            report = {
                "position": self.position,
                "votes": votes[first : first + 64],
                "applied": [] if first else applied,
            }
            self.stream.tell({"shard_report": report | self.granted})


class ProbeWorker(Probe):
    """Takes the same payloads as job.sh."""

    def __init__(self, site, load, name="worker-probe"):
        super().__init__(site, load, f"{name}-{site.index}")
        self.held, self.announced = {}, set()

    def opening(self, claim):
        return {"open_worker": {"claim": claim, "queues": ["probes"], "slots": 1000}}

    def tick(self):
        self.stream.tell({"worker_report": {}})

    def end_session(self):
        self.site.note("session_ended", node=self.name, session=self.session)
        self.held, self.announced, self.position = {}, set(), 0

    def opened(self, opened):
        running = set(opened["running"])
        self.held = {n: held for n, held in self.held.items() if n > opened["position"] or n in running}
        self.announced = {n for n in running if n in self.announced or n > self.position}
        self.position = max(self.position, opened["position"])
        for ending in self.held.values():
            if len(ending) > 1:
                self.stream.tell({"worker_report": {"endings": [ending]}})

    def record(self, assignments):
        for each in assignments["dispatches"]:
            facts = {
                "key": each["job_key"],
                "attempt": each["attempt"],
                "token": each["token"],
                "epoch": assignments["epoch"],
                "trace": trace_of(each["traceparent"]),
            }
            self.site.note("dispatch", worker=self.name, place=[assignments["session"], each["number"]], **facts)
        if numbers := assignments["settled"]:
            self.site.note("settled", worker=self.name, session=assignments["session"], numbers=numbers)

    def take(self, assignments):
        if assignments["session"] != self.session:
            return
        fresh = [each["number"] for each in assignments["dispatches"] if each["number"] > self.position]
        if fresh != list(range(self.position + 1, self.position + 1 + len(fresh))):
            return self.claim()
        for each in assignments["dispatches"]:
            if (each["number"] in fresh or each["number"] in self.announced) and each["number"] not in assignments[
                "revoked"
            ]:
                self._start(each, assignments["epoch"])
            self.announced.discard(each["number"])
        self.position += len(fresh)
        for number in assignments["settled"] + assignments["revoked"]:
            self.held.pop(number, None)
            self.announced.discard(number)

    def _start(self, dispatch, epoch):
        number, attempt, payload = dispatch["number"], dispatch["attempt"], json.loads(dispatch["payload"])
        self.site.note(
            "start", worker=self.name, key=dispatch["job_key"], attempt=attempt, token=dispatch["token"], epoch=epoch
        )
        seconds, failures, _ = payload.split()
        ending = self.held[number] = {"dispatch": number}

        def end():
            if self.held.get(number) is ending:
                result = json.dumps({"attempt": attempt, "payload": payload}).encode()
                ending.update({"result": result} if attempt > int(failures) else {"error": "as planned"})
                self.stream.tell({"worker_report": {"endings": [ending]}})

        asyncio.get_running_loop().call_later(float(seconds), end)
