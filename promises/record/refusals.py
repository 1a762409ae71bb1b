"""Requests that must be refused. Their keys join the load's, so the final reads show whether they left a trace."""

import asyncio
import json
import time

from ..plan import KEY_RETENTION_S
from ..wire.exchange import PARTICIPANT, Exchange
from ..wire.http import Http
from .load import Work, part, timed_key
from .site import command

# Each election grants a fresh lease.
MUTE_LEASES = 4
PASSING_CODES = "unsent", "unanswered", "outcome_unknown", "no_quorum", "recovering", "overloaded", "conflict"


async def _open(stream, role, opening):
    """Gives the answer to a claim. A change of home drops one that is on its way, so each `Welcome` gets another."""

    def claim_again(_, reply):
        if "welcome" in reply and PARTICIPANT in stream.waiting and not stream.waiting[PARTICIPANT].done():
            opening["claim"]["serial"] += 1
            stream.tell({f"open_{role}": opening})

    stream.listener = claim_again
    return await asyncio.wait_for(stream.ask({f"open_{role}": opening}, PARTICIPANT), 10)


class Refusals:
    def __init__(self, site, client, load):
        self.site, self.client, self.load = site, client, load
        self.endpoint = site.endpoints[site.index % len(site.endpoints)]

    async def run(self):
        (await self._stream("client")).close()
        await self._submit(
            "errors", "a shard that has never joined", "shard_unavailable", parts=[part("nobody-0", "x", 1)]
        )
        await self._submit("errors", "65 parts", "invalid too_large", parts=[part("shard-0", "x", 1)] * 65)
        await self._submit("errors", "over 1 MiB", "too_large", jobs=[{"queue": "probes", "payload": "x" * 1_100_000}])
        await self._list_too_much()
        await self._lose_lease()
        if self.site.credentials:
            await self._security()

    async def send_an_old_key(self, start):
        """One that the cluster would have taken when the load began. A still older one may be kept like a hash."""
        self.endpoint = self.load.rng.choice(self.load.endpoints)
        old = timed_key(start - KEY_RETENTION_S / 3, self.load.rng)
        await self._submit("errors", "a key that is too old", "key_expired", key=old)

    async def _list_too_much(self):
        stream, key = await self._stream("client"), self.load.new_key()
        self.load.declare(
            Work("transaction", key, {}, ["shard-0"]), shards=["shard-0"], doomed=False, vote_timeout_ms=30000
        )
        body = {"parts": [{"shard": "shard-0"}] * 2049}
        for what, wanted, verb, sent in (
            ("2,049 entries on a stream", "invalid", "submit", body),
            ("the next request on that stream", "not_found", "get", None),
        ):
            # A gateway whose replica fails with the call in hand cannot say that neither copy will take effect.
            for _ in range(3):
                answer = await self.client.call(
                    verb, "transaction", key, self.endpoint, "grpc", sent, stream=stream, amount=1
                )
                if answer["code"] != "outcome_unknown":
                    break
            self._note("errors", what, wanted, answer["code"])
        stream.close()

    async def _stream(self, holder):
        site = self.site
        while True:
            if stream := await Exchange.open(site.address(self.endpoint), site.tls("h2"), site.token(holder)):
                if stream.welcome:
                    return stream
                stream.close()
            await asyncio.sleep(0.2)

    async def _lose_lease(self):
        """A worker keeps its stream alive with pings, and sends no heartbeat."""
        stream, endings = await self._stream("worker"), []
        name = f"worker-mute-{self.site.index}"
        opening = {"claim": {"name": name, "incarnation": 1, "serial": 1}, "queues": ["unused"], "slots": 1}
        opened = (await _open(stream, "worker", opening))["session_opened"]

        def hear(_, reply):
            if "session_refused" in reply:
                endings.append(reply["session_refused"]["reason"])

        stream.listener = hear
        deadline = time.time() + MUTE_LEASES * opened["lease_ms"] / 1000
        while not endings and time.time() < deadline:
            stream.ping()
            await asyncio.sleep(0.1)
        if not endings:
            # After a change of home, it is told only when it asks.
            opening["claim"] |= {"serial": opening["claim"]["serial"] + 1, "resume": opened["session"]}
            hear(stream, await _open(stream, "worker", opening))
        stream.close()
        self._note("leases", "a worker that only pings", "expired", endings[0] if endings else "kept")

    async def _security(self):
        token = self.site.token
        await self._submit("roles", "no token", "unauthenticated", token=None)
        forged = token("client")[:-12] + token("viewer")[-12:]
        await self._submit("roles", "a forged token", "unauthenticated", token=forged)
        for holder in "viewer", "shard":
            await self._submit("roles", f"a {holder} submits", "forbidden", token=token(holder))
        await self._submit("roles", "a client completes a job", "forbidden", completes={"job_key": "start", "token": 1})
        for holder, role, name in (
            ("client", "shard", "shard-0"),
            ("probe", "shard", "shard-0"),
            ("worker", "worker", "other"),
        ):
            await self._claim(holder, role, name)
        plain = await Http(self.site.address(self.endpoint)).get("/v1/status", token("admin"))
        self._note("roles", "a request without TLS", "unanswered", "ok" if plain else "unanswered")
        if self.site.index == 0:
            await self._revoke()

    async def _revoke(self):
        site = self.site
        listed = json.loads(
            (await command(site.options.gavel, "token", "list", "--json", "--authority", site.credentials))[1]
        )
        await site.admin("token", "revoke", next(each["id"] for each in listed["tokens"] if each["name"] == "revoked"))
        await asyncio.sleep(1)
        for self.endpoint in site.endpoints:
            await self._submit("roles", "a revoked token", "unauthenticated", token=site.token("revoked"))

    def _note(self, promise, what, wanted, got):
        self.site.note("trial", promise=promise, what=what, wanted=wanted.split(), got=got)

    async def _submit(self, promise, what, wanted, key=None, token=..., **body):
        key = key or self.load.new_key()
        work = Work("transaction", key, {"parts": [part("shard-0", key, 1)]} | body, ["shard-0"])
        self.load.declare(work, shards=["shard-0"], doomed=False, vote_timeout_ms=30000)
        for _ in range(10):
            answer = await self.client.call(
                "submit", work.noun, key, self.endpoint, "http", work.body, "saved", token, amount=1
            )
            if answer["code"] not in PASSING_CODES:
                break
            await asyncio.sleep(0.5)
        self._note(promise, what, wanted, answer["code"])

    async def _claim(self, holder, role, name):
        stream = await self._stream(holder)
        opening = {"claim": {"name": name, "incarnation": 1, "serial": 1}}
        opening |= {"queues": ["probes"], "slots": 1} if role == "worker" else {}
        reply = await _open(stream, role, opening)
        stream.close()
        self._note(
            "roles",
            f"a {holder}'s token claims the {role} {name}",
            "forbidden",
            reply.get("problem", {}).get("code", "ok"),
        )
