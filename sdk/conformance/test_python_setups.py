"""The Python SDK in the processes that servers and pools make."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

import gavel
from rig import PATIENCE, Cluster
from test_python import running

OTHER_GRPC = """
import asyncio, grpc, os
def check_health(make_channel):
    global channel
    # With gRPC's shared pool, a child's first call may go out on the parent's connection, which gRPC is closing.
    options = [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1)]
    channel = make_channel(os.environ["GAVEL_ENDPOINTS"].split(",")[0], options)
    return channel.unary_unary("/grpc.health.v1.Health/Check")(b"", timeout=10)
def blocking(): check_health(grpc.insecure_channel)
async def call(): await check_health(grpc.aio.insecure_channel)
def with_asyncio(): asyncio.new_event_loop().run_until_complete(call())
"""
FORK = """
if os.fork():
    os._exit(os.waitstatus_to_exitcode(os.wait()[1]))
import signal; signal.alarm(20)
"""


def printed_by(source: str, cluster: Cluster) -> str:
    with running(source, cluster) as program:
        return program.communicate(timeout=PATIENCE)[0]


@pytest.mark.parametrize("style", ["blocking", "with_asyncio"])
@pytest.mark.parametrize("first", ["import gavel", ""])
def test_a_child_can_call_and_work_after_its_parent_has_used_other_grpc(
    cluster: Cluster, name: str, style: str, first: str
) -> None:
    source = f"""{first}{OTHER_GRPC}{style}(){FORK}
import gavel
client, worker = gavel.Client(), gavel.Worker()
key = client.enqueue({name!r}).key
worker.handler({name!r})(lambda _: worker.shutdown() or gavel.Finish(jobs=[gavel.JobSpec("unserved")]))
worker.run()
print("it has", client.get_job(key).state, flush=True)
os._exit(0)
"""
    assert "it has succeeded" in printed_by(source, cluster)


def test_importing_the_sdk_leaves_a_childs_own_grpc_working(cluster: Cluster) -> None:
    source = f"import gavel{OTHER_GRPC}blocking(){FORK}blocking(); print('answered', flush=True); os._exit(0)"
    assert "answered" in printed_by(source, cluster)


def test_a_client_keeps_grpcs_threads_out_of_a_child_and_leaves_the_environment_alone(
    cluster: Cluster, name: str
) -> None:
    source = f"""
import gavel, os
client = gavel.Client()
client.enqueue({name!r}){FORK}
print("threads:", len(os.listdir("/proc/self/task")), [name for name in os.environ if "FORK" in name], flush=True)
os._exit(0)
"""
    assert "threads: 1 []" in printed_by(source, cluster)


@pytest.mark.parametrize("method", ["spawn", "forkserver"])
def test_a_pool_that_imports_the_program_starts_no_second_worker(
    cluster: Cluster, control: gavel.Client, name: str, method: str, tmp_path: Path
) -> None:
    (tmp_path / "sums.py").write_text(f"""
import gavel, multiprocessing, os, signal
worker = gavel.Worker(name={name!r})
@worker.handler({name!r})
def total(attempt):
    with multiprocessing.get_context({method!r}).Pool(2) as pool:
        return sum(pool.map(abs, [-1, -2]))
install = signal.signal
if __name__ != "__main__":  # A child that caught the pool's SIGTERM, however briefly, could outlive it.
    signal.signal = lambda *_: os.killpg(0, signal.SIGKILL)
worker.run()
signal.signal = install
""")
    env = os.environ | {"GAVEL_ENDPOINTS": ",".join(cluster.endpoints)}
    with subprocess.Popen([sys.executable, tmp_path / "sums.py"], env=env, start_new_session=True) as program:
        try:
            job = control.enqueue(name, max_attempts=1, wait="finished")
        finally:
            os.killpg(program.pid, 9)
    assert (job.state, job.attempts, job.result) == ("succeeded", 1, b"3")


@pytest.mark.parametrize(
    ("prelude", "expected"),
    [("", "it is waiting"), ("sys.exec_prefix = sys.base_exec_prefix = '/none'", "it is invalid")],
)
def test_an_embedded_program_finds_its_environments_python(
    cluster: Cluster, name: str, prelude: str, expected: str
) -> None:
    source = f"""
import gavel, os, sys
sys.executable = "/usr/bin/uwsgi"; {prelude}
client = gavel.Client()
client.enqueue({name!r}){FORK}
try:
    print("it is", client.enqueue({name!r}).state, flush=True)
except gavel.Error as error:
    print("it is", error, flush=True)
os._exit(0)
"""
    assert expected in printed_by(source, cluster)


def test_under_eventlet_calls_overlap_and_a_worker_says_that_it_cannot_run(cluster: Cluster, name: str) -> None:
    source = f"""
import eventlet; eventlet.monkey_patch()
import gavel
client = gavel.Client()
keys = [call.wait().key for call in [eventlet.spawn(client.enqueue, {name!r}, n) for n in range(20)]]
waits = [eventlet.spawn(client.get_job, key, wait="finished") for key in keys]
eventlet.sleep(0.2)
for key in keys:
    client.cancel_job(key)
print({{wait.wait().state for wait in waits}}, len(set(keys)), flush=True)
worker = gavel.Worker()
worker.handler({name!r})(print)
worker.run()
"""
    printed = printed_by(source, cluster)
    assert "{'cancelled'} 20\n" in printed and "without it" in printed, printed


def test_a_handler_for_a_worker_that_is_running_is_refused(cluster: Cluster, control: gavel.Client, name: str) -> None:
    source = f"""
import gavel
worker = gavel.Worker()
worker.handler({name!r})(lambda attempt: worker.handler("late")(print) and None)
worker.run()
"""
    with running(source, cluster):
        assert "queues are fixed" in control.enqueue(name, max_attempts=1, wait="finished").error
