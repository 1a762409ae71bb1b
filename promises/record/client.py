"""Makes single attempts, over HTTP or gRPC, and records each in the same form."""

import asyncio
import json
import time

from ..plan import REPLICAS
from ..wire.exchange import Exchange
from ..wire.grpc import Call
from ..wire.http import Http, Unsent

# Longer than the 2 s in which an error is due, so that a late one is seen.
WAIT_MS, TIMEOUT_S = 3000, 5
KEPT = ("state", "duplicate", "applied", "epoch", "attempts", "result", "abort_cause")


def _with_bytes(value):
    """A body as gRPC takes it: each payload as compact JSON."""
    if isinstance(value, list):
        return [_with_bytes(item) for item in value]
    if isinstance(value, dict):
        compact = {"separators": (",", ":"), "sort_keys": True}
        return {k: json.dumps(v, **compact).encode() if k == "payload" else _with_bytes(v) for k, v in value.items()}
    return value


def _json_or_text(raw):
    try:
        return json.loads(raw)
    except ValueError:
        return raw.decode(errors="replace") or None


class Client:
    def __init__(self, site):
        self.site, self.token, self.admin_token = site, site.token("client"), site.token("admin")
        self.tls, http_tls = site.tls("h2"), site.tls("http/1.1")
        self.http = {name: Http(site.address(name), http_tls) for name in REPLICAS}
        self.http |= {name: Http(site.address(name)) for name in site.stock_shards}
        self.streams = {}

    async def call(self, verb, noun, key, replica, via, body=None, wait=None, token=..., stream=None, **labels):
        """`verb` is submit, get or cancel, and `noun` transaction or job. Besides Gavel's codes, the answer's may be
        ok, unsent or unanswered. A call over gRPC takes the given stream, or else this client's own."""
        began = time.time()
        try:
            if via == "http":
                answer = await self._over_http(
                    verb, noun, key, replica, body, wait, self.token if token is ... else token
                )
            else:
                answer = await self._over_grpc(verb, noun, key, replica, body, wait, stream)
        except Unsent:
            answer = {"code": "unsent"}
        except (OSError, EOFError):
            answer = {"code": "unanswered"}
        facts = {"code": answer.get("code", "ok")} | {name: answer[name] for name in KEPT if name in answer}
        self.site.note("call", verb=verb, key=key, replica=replica, via=via, began=began, **facts, **labels)
        return facts

    async def look(self, node, path):
        """An unrecorded read of a replica's or a stock shard's view, or None."""
        return await self.http[node].get(path, self.admin_token if node in REPLICAS else None)

    async def read_stock(self, shard, item, **labels):
        if stock := await self.look(shard, f"/stock/{item}"):
            self.site.note("stock", shard=shard, key=item, **stock, **labels)
        return stock

    async def audit(self, replica):
        call = await Call.dial(
            self.site.address(replica), "Audit", "AuditRequest", "AuditResponse", self.tls, self.admin_token
        )
        try:
            call.send({})
            call.finish()
            return await asyncio.wait_for(call.receive(), 30)
        finally:
            call.close()

    async def _over_http(self, verb, noun, key, replica, body, wait, token):
        method = {"submit": "PUT", "get": "GET", "cancel": "POST"}[verb]
        path = f"/v1/{noun}s/{key}" + (
            "/cancel" if verb == "cancel" else f"?wait={wait}&wait_ms={WAIT_MS}" if wait else ""
        )
        return (await self.http[replica].request(method, path, body, token, TIMEOUT_S))[1]

    async def _over_grpc(self, verb, noun, key, replica, body, wait, stream):
        request = {noun: _with_bytes(body) | {"key": key}} if body else {"key": key}
        request |= {"wait": wait, "wait_ms": WAIT_MS} if wait else {}
        stream = stream or await self._stream(replica)
        try:
            reply = await asyncio.wait_for(stream.ask({f"{verb}_{noun}": request}), TIMEOUT_S)
        except TimeoutError:
            if time.time() - stream.heard_at > 2:
                stream.close()
            raise
        answer = reply.get("problem") or reply[noun]
        return answer | ({"result": _json_or_text(answer["result"])} if "result" in answer else {})

    async def _stream(self, replica):
        dial = self.streams.get(replica)
        if not dial or (dial.done() and not (dial.result() and dial.result().usable)):
            dial = self.streams[replica] = asyncio.create_task(
                Exchange.open(self.site.address(replica), self.tls, self.token)
            )
        if stream := await asyncio.shield(dial):
            return stream
        raise Unsent
