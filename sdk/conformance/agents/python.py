"""Lets the conformance suite drive the Python SDK, blocking or with asyncio. ../README.md describes what it must do."""

import asyncio
import contextlib
import dataclasses
import json
import os
import signal
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import Any

import gavel

Json = dict[str, Any]

_output = threading.Lock()
_keepalive_timeout_ms = os.environ.get("KEEPALIVE_TIMEOUT_MS")
OPTIONS: Json = {"keepalive_timeout": int(_keepalive_timeout_ms) / 1000} if _keepalive_timeout_ms else {}


def say(**event: object) -> None:
    with _output:
        print(json.dumps(event, default=plain), flush=True)


def in_seconds(order: Json) -> Json:
    if "run_at" in order:
        order = order | {"run_at": datetime.fromisoformat(order["run_at"])}
    return {name.removesuffix("_ms"): value / 1000 if name.endswith("_ms") else value for name, value in order.items()}


def plain(value: bytes | datetime) -> str | int:
    return value.decode() if isinstance(value, bytes) else round(value.timestamp() * 1000)


def parts(order: Json) -> list[gavel.Part]:
    return [gavel.Part(**part) for part in order.pop("parts", [])]


def options(call: Json) -> Json:
    jobs = {"jobs": [gavel.JobSpec(**in_seconds(job)) for job in call["jobs"]]} if "jobs" in call else {}
    job = {"job": gavel.JobSpec(**in_seconds(call["job"]))} if "job" in call else {}
    return in_seconds(call) | jobs | job


def describe(
    outcome: gavel.Job
    | gavel.Transaction
    | gavel.QueueLimits
    | gavel.BulkResult
    | gavel.Schedule
    | gavel.ShardRemoval
    | gavel.Error
    | list[Any]
    | None,
) -> Json:
    match outcome:
        case None:
            return {}
        case gavel.Schedule():
            fields = {name: getattr(outcome, name) for name in ("name", "cron", "timezone", "missed", "jobs")}
            return fields | {"next_at_ms": outcome.next_at and round(1000 * outcome.next_at.timestamp())}
        case gavel.ShardRemoval():
            keys = [part.transaction_key for part in outcome.parts]
            return {"removed": outcome.removed, "parts": keys, "write_off": outcome.write_off}
        case gavel.BatchError():
            return describe(outcome.results)
        case list():
            return {"results": [describe(result) for result in outcome]}
        case gavel.Job() | gavel.QueueLimits() | gavel.BulkResult():
            return dataclasses.asdict(outcome)
        case gavel.Transaction():
            return dataclasses.asdict(outcome) | {"votes": None, "reason": outcome.reason or ""}
    kinds = {"refused": gavel.Refused, "unknown": gavel.OutcomeUnknown, "other": gavel.Error}
    kind = next(k for k in kinds if isinstance(outcome, kinds[k]))
    return {"key": outcome.key, "code": outcome.code, "kind": kind, "message": str(outcome)}


BATCHES: dict[str, tuple[str, Callable[[Json], object]]] = {
    "transact": ("transact_many", lambda call: gavel.TransactionSpec(parts(call), **options(call))),
    "get_transaction": ("get_transactions", lambda call: call["key"]),
    "enqueue": ("enqueue_many", lambda call: gavel.JobSpec(**options(call))),
    "get_job": ("get_jobs", lambda call: call["key"]),
}


async def all_jobs(client: gavel.Client | gavel.AsyncClient, call: Json) -> list[gavel.ListedJob]:
    del call["deadline_ms"]
    if isinstance(client, gavel.AsyncClient):
        return [job async for job in client.iter_jobs(**call)]
    return await asyncio.to_thread(lambda: list(client.iter_jobs(**call)))


async def answer(client: gavel.Client | gavel.AsyncClient, call: Json) -> None:
    number, name, arguments = call.pop("id"), call.pop("do"), list[object](parts(call))
    if name == "batch":
        name, subject = BATCHES[call.pop("each")]
        arguments = [map(subject, call.pop("calls"))]
        call["on_result"] = lambda _, result: say(came=result.key)
    if name in ("retry_jobs", "dismiss_jobs", "cancel_jobs"):
        call["on_progress"] = lambda so_far: say(progress=so_far.matched)
    outcome: Any
    try:
        if name == "iter_jobs":
            outcome = await all_jobs(client, call)
        elif isinstance(client, gavel.AsyncClient):
            outcome = await getattr(client, name)(*arguments, **options(call))
        else:
            outcome = await asyncio.to_thread(getattr(client, name), *arguments, **options(call))
    except gavel.Error as error:
        outcome = error
    say(id=number, **describe(outcome))


async def answer_calls(new_client: type[gavel.Client | gavel.AsyncClient]) -> None:
    clients = defaultdict(lambda: new_client(**OPTIONS), {0: new_client(**OPTIONS)})
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(256))
    calls = []
    while line := await asyncio.to_thread(sys.stdin.readline):
        call = json.loads(line)
        calls.append(asyncio.create_task(answer(clients[call.pop("client", 0)], call)))


def begin(attempt: gavel.Attempt) -> Path:
    say(
        started=attempt.key,
        attempt=attempt.number,
        token=attempt.token,
        epoch=attempt.epoch,
        traceparent=attempt.traceparent or "",
    )
    return Path(attempt.json().get("gate", "/never" if "late" in attempt.json() else "/"))


def completing(attempt: gavel.Attempt, client: Any) -> Any:
    order = attempt.json()

    def complete(tx: gavel.OpenTransaction) -> None:
        tx.complete(attempt, order["text"])
        if "roll_back" in order:
            raise ValueError("it was told to roll back")

    if "branches" in order:
        return client.run_transaction(complete)
    return client.transact(*parts(order), completes=gavel.Completion(attempt.key, attempt.token, order["text"]))


def end(attempt: gavel.Attempt) -> object:
    order = attempt.json()
    match order.get("do"):
        case "fail":
            raise ValueError(order["text"])
        case "give_up":
            raise gavel.PermanentFailure(order["text"])
        case "snooze" if attempt.number <= 3:
            raise gavel.Snooze(order["delay_ms"] / 1000)
        case "crash":
            sys.exit(order["text"])
        case "finish":
            return gavel.Finish(
                *parts(order), jobs=[gavel.JobSpec(**job) for job in order.get("jobs", [])], result=order["text"]
            )
    return order["text"]


def blocking_handler(attempt: gavel.Attempt) -> object:
    gate = begin(attempt)
    while not gate.exists():
        time.sleep(0.01)
        if attempt.cancelled.is_set() and "stubborn" not in attempt.json():
            say(stopped=attempt.key)
            if "late" in attempt.json():
                break
            return None
    if attempt.json().get("do") == "complete":
        with gavel.Client(**OPTIONS) as client, contextlib.suppress(gavel.Error, ValueError):
            completing(attempt, client)
        say(tried=attempt.key)
    return end(attempt)


async def asyncio_handler(attempt: gavel.Attempt) -> object:
    gate = begin(attempt)
    while not gate.exists():
        try:
            await asyncio.sleep(0.01)
        except asyncio.CancelledError:
            if "stubborn" not in attempt.json():
                say(stopped=attempt.key)
                if "late" in attempt.json():
                    break
                raise
    if attempt.json().get("do") == "complete":
        async with gavel.AsyncClient(**OPTIONS) as client:
            with contextlib.suppress(gavel.Error, ValueError):
                await completing(attempt, client)
        say(tried=attempt.key)
    return end(attempt)


async def serve(worker: gavel.Worker) -> None:
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, worker.shutdown)
    await worker.serve()


def work(style: str, name: str, queue: str) -> None:
    grace = int(os.environ["GRACE_MS"]) / 1000 if "GRACE_MS" in os.environ else None
    worker = gavel.Worker(name=name, slots=16, grace=grace, **OPTIONS)
    try:
        if style == "asyncio":
            worker.handler(queue)(asyncio_handler)
            asyncio.run(serve(worker))
        else:
            worker.handler(queue)(blocking_handler)
            worker.run()
        say(exit="shutdown")
    except gavel.Replaced:
        say(exit="replaced")
    except gavel.Refused:
        say(exit="refused")
    except gavel.Error as error:
        say(exit=error.code)
    if "STAYS" in os.environ:
        sys.stdin.read()


if __name__ == "__main__":
    match sys.argv[1:]:
        case [style, "client"]:
            asyncio.run(answer_calls(gavel.AsyncClient if style == "asyncio" else gavel.Client))
        case [style, "worker", name, queue]:
            work(style, name, queue)
