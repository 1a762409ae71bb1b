"""Times batches, limits, listings and changes in bulk through each interface, against three replicas that it starts.

Usage: python sdk/benchmarks/queues.py GAVEL [ROW...], after `source sdk/tools.sh`. The rows `rust` and `go` need the
conformance agents: `conformance-agent` beside GAVEL, and the `go-agent` that `sdk/test` builds.
WAITING_JOBS sets the backlog of the row `backlog`.
"""

import json
import os
import statistics
import subprocess
import sys
import time
import urllib.parse
import urllib.request
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from typing import Any

import grpc
from google.protobuf.json_format import ParseDict
from interfaces import PORT, main, run, seconds_for

# isort: split
import gavel
from gavel.v1 import queues_pb2, types_pb2

Json = dict[str, Any]
Call = Callable[..., object]
"""Makes one of the conformance suite's calls, which is named first, through some interface."""

SIZES = 10, 20_000
PAYLOAD = "x" * 100
BATCH = 1000
WAITING_JOBS = int(os.environ.get("WAITING_JOBS", "10000000"))
SECONDS = 4


def time_features(call: Call, queue: str, size: int) -> dict[str, float]:
    def save() -> None:
        for first in range(0, size, BATCH):
            call("transact", jobs=[{"queue": queue, "payload": PAYLOAD}] * min(BATCH, size - first))

    with gavel.Client() as client:
        times = {"save": seconds_for(save)}
        times["list"] = seconds_for(partial(call, "iter_jobs", state="waiting", queue=queue))
        times["cancel"] = seconds_for(partial(call, "cancel_jobs", state="waiting", queue=queue))
        assert client.get_queue(queue).ready == 0
        save()
        fail_all(client, queue)
        times["count"] = seconds_for(partial(call, "retry_jobs", state="failed", queue=queue, dry_run=True))
        times["retry"] = seconds_for(partial(call, "retry_jobs", state="failed", queue=queue))
        assert client.get_queue(queue).ready == size
        fail_all(client, queue)
        times["dismiss"] = seconds_for(partial(call, "dismiss_jobs", state="failed", queue=queue))
        assert not client.list_jobs("failed", queue=queue).jobs
        return times | {"pause": seconds_for(partial(call, "pause_queue", queue=queue))}


def fail_all(client: gavel.Client, queue: str) -> None:
    code = f"""if True:
        import gavel, logging
        logging.disable()
        worker = gavel.Worker(slots=1000)
        @worker.handler({queue!r})
        async def fail(_): raise gavel.PermanentFailure("a bad deploy")
        worker.run()"""
    with subprocess.Popen([sys.executable, "-c", code]) as worker:
        while (counts := client.get_queue(queue)).ready + counts.delayed + counts.running:
            assert worker.poll() is None
        worker.terminate()


def report(call: Call) -> str:
    call("pause_queue", queue="warm-up")
    few, many = (time_features(call, gavel.new_key(), size) for size in SIZES)
    return f"ms for {SIZES}: " + ", ".join(f"{it} {1000 * few[it]:.0f}/{1000 * many[it]:.0f}" for it in few)


def through_agent(*argv: str) -> str:
    with subprocess.Popen([*argv, "client"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as agent:

        def call(do: str, **fields: object) -> None:
            print(json.dumps({"id": 1, "do": do, "deadline_ms": 60_000} | fields), file=agent.stdin, flush=True)
            answer = next(event for event in map(json.loads, agent.stdout or ()) if "id" in event)
            assert "code" not in answer, answer

        return report(call)


def through_pages(ask: Callable[[str, Json], Json]) -> str:
    def call(do: str, **fields: object) -> None:
        while next_page := ask(do, fields).get("next_page"):
            fields["page"] = next_page

    return report(call)


def ask_http(do: str, fields: Json) -> Json:
    if do == "transact":
        method, path, body = "PUT", f"transactions/{gavel.new_key()}", fields
    elif do == "pause_queue":
        method, path, body = "PUT", f"queues/{fields['queue']}", {"paused": True}
    elif do == "iter_jobs":
        method, path, body = "GET", f"jobs?limit=1000&{urllib.parse.urlencode(fields)}", {}
    else:
        method, path, body = "POST", f"bulk/{do.removesuffix('_jobs')}", fields
    data = json.dumps(body).encode() if body else None
    request = urllib.request.Request(f"http://127.0.0.1:{PORT}/v1/{path}", data, method=method)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        return dict(json.load(response))


def ask_grpc(channel: grpc.Channel, do: str, fields: Json) -> Json:
    request: Any
    response: Any
    state = {"state": f"JOB_STATE_{fields.get('state', '').upper()}"}
    if do == "transact":
        method, request, response = "SubmitTransaction", types_pb2.SubmitTransactionRequest(), types_pb2.Transaction
        request.transaction.key = gavel.new_key()
        for job in fields["jobs"]:
            request.transaction.jobs.add(queue=job["queue"], payload=job["payload"].encode())
    elif do == "pause_queue":
        method, response = "UpdateQueue", queues_pb2.QueueLimits
        request = queues_pb2.UpdateQueueRequest(name=fields["queue"], paused=True)
    elif do == "iter_jobs":
        method, response = "ListJobs", queues_pb2.ListJobsResponse
        request = ParseDict(fields | state, queues_pb2.ListJobsRequest(limit=1000))
    else:
        method, response = "ChangeJobs", queues_pb2.ChangeJobsResponse
        action = f"BULK_ACTION_{do.removesuffix('_jobs').upper()}"
        request = ParseDict(fields | state, queues_pb2.ChangeJobsRequest(action=action))
    answer = response.FromString(channel.unary_unary(f"/gavel.v1.Gavel/{method}")(request.SerializeToString()))
    return {"next_page": getattr(answer, "next_page", "")}


def ask_command(program: str, do: str, fields: Json) -> Json:
    flags = ["--dry-run" if name == "dry_run" else f"--{name}={value}" for name, value in fields.items()]
    words = {
        "transact": ["txn", "batch"],
        "pause_queue": ["queue", "pause", str(fields.get("queue"))],
        "iter_jobs": ["job", "list", "--limit=1000", *flags],
    }.get(do, ["job", do.removesuffix("_jobs"), *flags])
    return dict(json.loads(run(program, *words, "--json", stdin=json.dumps(fields))))


def unary_grpc(_: str) -> str:
    with grpc.insecure_channel(f"127.0.0.1:{PORT}", [("grpc.enable_http_proxy", 0)]) as channel:
        return through_pages(partial(ask_grpc, channel))


def list_for_a_while(prefix: str) -> float:
    """Returns the median time for a page, in milliseconds."""
    times, fields = list[float](), {"state": "waiting", "queue": "backlog", "prefix": prefix}
    while sum(times) < SECONDS + 1:
        times.append(seconds_for(lambda: fields.update(page=ask_http("iter_jobs", fields)["next_page"] or "")))
    return 1000 * statistics.median(times)


def time_commits(client: gavel.Client) -> str:
    waits = []
    until = time.monotonic() + SECONDS
    while time.monotonic() < until:
        waits.append(1000 * seconds_for(lambda: client.enqueue("lone", PAYLOAD)))
    return (
        f"p50 {statistics.median(waits):.2f}, p99 {statistics.quantiles(waits, n=100)[98]:.2f}, max {max(waits):.0f} ms"
    )


def backlog(_: str) -> str:
    """What listing a deep backlog costs a caller that commits through the same replica."""
    batch = gavel.TransactionSpec(jobs=[gavel.JobSpec("backlog", PAYLOAD.encode())] * BATCH)
    with gavel.Client(deadline=600) as client, ProcessPoolExecutor(4, get_context("spawn")) as others:
        list(others.map(save_batches, [[batch] * 50] * (WAITING_JOBS // BATCH // 50)))
        lines = [f"{client.get_queue('backlog').ready} jobs", f"commits alone: {time_commits(client)}"]
        for name, prefix in ("listing", ""), ("a search that finds nothing", "absent"):
            listing = others.submit(list_for_a_while, prefix)
            lines.append(f"beside {name}: {time_commits(client)} (a page: {listing.result():.0f} ms)")
        lines.append(f"counting all: {seconds_for(lambda: client.cancel_jobs(queue='backlog', dry_run=True)):.1f} s")
        return "; ".join(lines)


def save_batches(batches: list[gavel.TransactionSpec]) -> None:
    with gavel.Client(deadline=600) as client:
        client.transact_many(batches)


ROWS: dict[str, Callable[[str], str]] = {
    "rust": lambda program: through_agent(str(Path(program).with_name("conformance-agent"))),
    "go": lambda _: through_agent("target/sdk-tools/go-agent"),
    "python": lambda _: through_agent(sys.executable, "sdk/conformance/agents/python.py", "blocking"),
    "grpc": unary_grpc,
    "http": lambda _: through_pages(ask_http),
    "command": lambda program: through_pages(partial(ask_command, program)),
    "backlog": backlog,
}

if __name__ == "__main__":
    main(ROWS, *sys.argv[1:])
