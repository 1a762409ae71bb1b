"""Makes single attempts, over HTTP or gRPC, and records each in the same form."""

import asyncio
import json
import random
import time

from ..plan import REPLICAS
from ..wire.exchange import Exchange
from ..wire.grpc import Call
from ..wire.http import Http, Unsent
from .spelling import SPELLINGS, new_trace, spell, traceparent, vary

# Longer than the 2 s in which an error is due, so that a late one is seen.
WAIT_MS, TIMEOUT_S = 3000, 5
KEPT = ("state", "duplicate", "resent", "applied", "epoch", "attempts", "result", "abort_cause")


def _with_bytes(value, spelling):
    """A body as gRPC takes it: each payload as JSON."""
    if isinstance(value, list):
        return [_with_bytes(item, spelling) for item in value]
    if isinstance(value, dict):
        return {k: spell(v, spelling) if k == "payload" else _with_bytes(v, spelling) for k, v in value.items()}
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
        self.http = {name: Http(site.address(name), http_tls) for name in REPLICAS + site.gateways}
        self.http |= {name: Http(site.address(name)) for name in site.stock_shards}
        self.streams = {}

    async def call(self, verb, noun, key, endpoint, via, body=None, wait=None, token=..., stream=None, **labels):
        """`verb` is submit, get or cancel, and `noun` transaction or job. Besides Gavel's codes, the answer's may be
        ok, unsent or unanswered. A call over gRPC takes the given stream, or else this client's own.
        Each try of a submission has a trace of its own, by which its effects can be told from those of the others."""
        form = {}
        if body:
            body, extra_ms = vary(noun, body)
            form = {"trace": new_trace(), "spelling": random.choice(SPELLINGS), "extra_ms": extra_ms}
        began = time.time()
        try:
            if via == "http":
                answer = await self._over_http(
                    verb, noun, key, endpoint, body, form, wait, self.token if token is ... else token
                )
            else:
                answer = await self._over_grpc(verb, noun, key, endpoint, body, form, wait, stream)
        except Unsent:
            answer = {"code": "unsent"}
        except (OSError, EOFError):
            answer = {"code": "unanswered"}
        facts = {"code": answer.get("code", "ok")} | {name: answer[name] for name in KEPT if name in answer}
        self.site.note("call", verb=verb, key=key, endpoint=endpoint, via=via, began=began, **facts, **form, **labels)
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

    async def _over_http(self, verb, noun, key, endpoint, body, form, wait, token):
        method = {"submit": "PUT", "get": "GET", "cancel": "POST"}[verb]
        path = f"/v1/{noun}s/{key}" + (
            "/cancel" if verb == "cancel" else f"?wait={wait}&wait_ms={WAIT_MS}" if wait else ""
        )
        content, parent = (spell(body, form["spelling"]), traceparent(form["trace"])) if body else (None, None)
        return (await self.http[endpoint].request(method, path, content, token, TIMEOUT_S, parent))[1]

    async def _over_grpc(self, verb, noun, key, endpoint, body, form, wait, stream):
        request = {"key": key}
        if body:
            request = {
                noun: _with_bytes(body, form["spelling"]) | request | {"traceparent": traceparent(form["trace"])}
            }
        request |= {"wait": wait, "wait_ms": WAIT_MS} if wait else {}
        stream = stream or await self._stream(endpoint)
        try:
            reply = await asyncio.wait_for(stream.ask({f"{verb}_{noun}": request}), TIMEOUT_S)
        except TimeoutError:
            if time.time() - stream.heard_at > 2:
                stream.close()
            raise
        answer = reply.get("problem") or reply[noun]
        return answer | ({"result": _json_or_text(answer["result"])} if "result" in answer else {})

    async def _stream(self, endpoint):
        """Unlike an SDK, this sends calls on a stream that is unavailable or going away, to see what becomes of them."""
        dial = self.streams.get(endpoint)
        if not dial or (dial.done() and (not dial.result() or dial.result().ended)):
            dial = self.streams[endpoint] = asyncio.create_task(
                Exchange.open(self.site.address(endpoint), self.tls, self.token, **self.site.hello)
            )
        if stream := await asyncio.shield(dial):
            return stream
        raise Unsent
