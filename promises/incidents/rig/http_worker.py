"""A worker that uses only the five calls of docs/guides/http-workers.md, and records every try."""

import asyncio
import time
from typing import Any

from .load import Load
from .queues import Json
from .scene import need

PASSING = "no_quorum", "recovering", "overloaded", "outcome_unknown", "unanswered"


class HttpWorker:
    """Each try goes to any endpoint."""

    def __init__(self, load: Load, token: str | None = None) -> None:
        self.load, self.token, self.name = load, token, f"worker-http-{next(load.serials)}"

    async def once(self, path: str, body: Json) -> Json:
        began = time.time()
        answer: Json = {"code": "ok"} | await self.load.ask("POST", path, body, token=self.token)
        verb = path.split("?")[0].rsplit("/", 1)[1]
        self.load.site.note("worker_call", verb=verb, worker=self.name, began=began, sent=body, answer=answer)
        return answer

    async def call(self, path: str, body: Json) -> Json:
        async def attempt() -> Json | None:
            return None if (answer := await self.once(path, body))["code"] in PASSING else answer

        found: Json = await need(f"an answer to {path}", attempt, 40)
        return found

    async def take(self, queue: str, request: str | None = None, wait_ms: int = 1000, **fields: Any) -> Json:
        body = {"worker": self.name, "request": request or self.load.new_key(), "lease_ms": 60_000} | fields
        return await self.call(f"/v1/queues/{queue}/take?wait_ms={wait_ms}", body)

    async def hang_up(self, queue: str, request: str, after_s: float, **fields: Any) -> None:
        """Closes the connection of a take, unless it has been answered by then."""
        await asyncio.wait([taking := asyncio.create_task(self.take(queue, request, **fields))], timeout=after_s)
        taking.cancel()

    async def report(self, verb: str, attempt: Json, **fields: Any) -> Json:
        return await self.call(f"/v1/jobs/{attempt['key']}/{verb}", {"token": attempt["token"]} | fields)
