"""Times Python, Go, Java, the command line and `gavel worker`, against three replicas that it starts.

Usage: python sdk/benchmarks/interfaces.py GAVEL [ROW...], with a release build, after `source sdk/tools.sh`.
PAYLOAD_BYTES sets the size of the jobs that Python, Java and the command line submit. Java needs sdk/java/build.
"""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Mapping
from pathlib import Path

import gavel

PORT = 17401
PAYLOAD = "x" * int(os.environ.get("PAYLOAD_BYTES", "100"))
LONE_CALLS = min(500, (20 << 20) // len(PAYLOAD))
BATCH_CALLS = min(50_000, (50 << 20) // len(PAYLOAD))
PROGRAMS = 5000
SLOTS = 16


def seconds_for(work: Callable[[], object]) -> float:
    began = time.perf_counter()
    work()
    return time.perf_counter() - began


def run(*argv: str, stdin: str = "") -> str:
    return subprocess.run(argv, input=stdin, stdout=subprocess.PIPE, text=True, check=True).stdout


def python_lone(_: str) -> str:
    with gavel.Client() as client:
        client.enqueue("lone")
        began = time.process_time()
        waits = [seconds_for(lambda: client.enqueue("lone", PAYLOAD)) for _ in range(LONE_CALLS)]
        processor = (time.process_time() - began) / LONE_CALLS
    return f"p50 {1000 * statistics.median(waits):.2f} ms, with {1000 * processor:.2f} ms of processor"


def python_batch(_: str) -> str:
    with gavel.Client() as client:
        client.enqueue("batch")
        jobs = (gavel.JobSpec("batch", {"order": order, "note": PAYLOAD}) for order in range(BATCH_CALLS))
        return f"{BATCH_CALLS / seconds_for(lambda: client.enqueue_many(jobs)):.0f} a second"


def python_worker(_: str) -> str:
    """Like Java's, it has 64 slots and works off a backlog."""
    queue = gavel.new_key()
    code = f"""if True:
        import gavel
        worker = gavel.Worker(slots=64)
        @worker.handler({queue!r})
        def measure(attempt): return len(attempt.json())
        worker.run()"""
    with gavel.Client(deadline=600) as client:
        jobs = client.enqueue_many([gavel.JobSpec(queue, PAYLOAD)] * BATCH_CALLS)
        with subprocess.Popen([sys.executable, "-c", code]) as process:
            try:
                client.get_job(jobs[0].key, wait="started")
                took = seconds_for(lambda: client.get_job(jobs[-1].key, wait="finished"))
            finally:
                process.terminate()
        assert client.get_job(jobs[-1].key).json() == len(PAYLOAD)
    return f"{BATCH_CALLS / took:.0f} a second"


def java(_: str) -> str:
    jars = "sdk/java/conformance/target"
    argv = ["java", "-cp", f"{jars}/conformance.jar:{jars}/dependency/*", "example.gavel.conformance.Benchmark"]
    return run(*argv, str(len(PAYLOAD)), str(LONE_CALLS), str(BATCH_CALLS)).strip()


def go(_: str) -> str:
    printed = run("go", "-C", "sdk/go", "test", "-tags=cluster", "-run=^$", "-bench=.", "-benchtime=1x", ".")
    return "; ".join(" ".join(line.split()[4:]) for line in printed.splitlines() if line.startswith("Benchmark"))


def command_batch(program: str) -> str:
    lines = (json.dumps({"queue": "batch", "payload": PAYLOAD}) + "\n") * BATCH_CALLS
    return f"{BATCH_CALLS / seconds_for(lambda: run(program, 'job', 'batch', stdin=lines)):.0f} a second"


def worker(program: str) -> str:
    by_xargs = seconds_for(lambda: run("xargs", f"-P{SLOTS}", "-n1", "true", stdin="x\n" * PROGRAMS))
    with gavel.Client() as client:
        jobs = [gavel.JobSpec("programs")] * 50
        keys = [key for _ in range(PROGRAMS // len(jobs)) for key in client.transact(jobs=jobs).jobs]
        argv = [program, "worker", "--queue", "programs", "--slots", str(SLOTS), "--", "true"]
        with subprocess.Popen(argv, stderr=subprocess.DEVNULL) as process:
            try:
                took = seconds_for(lambda: client.get_job(keys[-1], wait="finished", deadline=600))
            finally:
                process.terminate()
        assert {client.get_job(key).state for key in keys[-100:]} == {"succeeded"}
    return f"{PROGRAMS / took:.0f} a second, {by_xargs / took:.0%} of xargs -P{SLOTS}"


ROWS = {row.__name__: row for row in (python_lone, go, worker, python_batch, python_worker, java, command_batch)}


def main(known: Mapping[str, Callable[[str], str]], program: str, *rows: str) -> None:
    os.environ["GAVEL_ENDPOINTS"] = f"127.0.0.1:{PORT}"
    # Every row then has the same gateway, and so the same path to the leader.
    os.environ["GAVEL_FIXED_ENDPOINTS"] = "true"
    with tempfile.TemporaryDirectory() as folder:
        options = f"--replicas 3 --shards 0 --workers 0 --port {PORT} --dir".split()
        with subprocess.Popen([program, "dev", *options, folder], stdout=subprocess.DEVNULL) as cluster:
            try:
                while not Path(folder, "cluster.json").exists():
                    assert cluster.poll() is None, "the cluster did not start"
                    time.sleep(0.05)
                for row in rows or known:
                    print(f"{row}: {known[row](program)}", flush=True)
            finally:
                cluster.terminate()


if __name__ == "__main__":
    main(ROWS, *sys.argv[1:])
