"""Messages that cross between a Python worker and the process that holds its session.

Each order needs a thread or a process to be held up at one line, so these tests play one end themselves.
"""

import asyncio
import os
import socket
from collections.abc import Iterator

import pytest

import gavel
from gavel import _thread
from gavel._channel import read_messages
from gavel._link import Options
from gavel.worker._permits import Permits
from gavel.worker._relay import Relay
from rig import PATIENCE, Cluster, until
from test_python import running

Ends = tuple[Relay, socket.socket, Permits]


@pytest.fixture
def ends(cluster: Cluster, name: str) -> Iterator[Ends]:
    """A relay, the worker's end of its channel, and their permits."""
    permits = Permits(1)
    relay = Relay(Options(cluster.endpoints, None, None, 4, False, None), name, [name], 1, None, permits)
    ours, theirs = socket.socketpair()
    ours.settimeout(PATIENCE)
    relaying = asyncio.run_coroutine_threadsafe(relay.run(theirs, os.getpid(), None), _thread.loop())
    with ours:
        yield relay, ours, permits
    relaying.result(PATIENCE)


def take_start(worker: socket.socket) -> tuple[int, gavel.Attempt]:
    _, id_, fields, *_ = next(message for message in read_messages(worker) if message[0] == "start")
    return id_, gavel.Attempt(**fields)


def test_a_start_is_heard_though_the_worker_dies_before_it_is_read(
    ends: Ends, control: gavel.Client, name: str
) -> None:
    relay, worker, permits = ends
    key = control.enqueue(name, at_most_once=True).key
    id_, _ = take_start(worker)

    def die_between_two_writes() -> None:
        assert permits.use(id_)
        worker.close()
        relay.channel.send("signalled")

    _thread.loop().call_soon_threadsafe(die_between_two_writes)
    until("the attempt has ended", lambda: control.get_job(key).state != "running")
    assert control.get_job(key).state == "lost"


def test_a_job_that_was_taken_back_may_not_begin_though_its_stop_is_unread(
    ends: Ends, control: gavel.Client, name: str
) -> None:
    _, worker, permits = ends
    key = control.enqueue(name, timeout=0.2, at_most_once=True).key
    id_, _ = take_start(worker)
    until("the attempt has ended", lambda: control.get_job(key).state != "running")
    assert (control.get_job(key).state, permits.use(id_)) == ("waiting", False)


def test_no_handler_is_called_once_the_relay_has_taken_its_worker_for_gone(
    cluster: Cluster, control: gavel.Client, name: str
) -> None:
    key = control.enqueue(name, at_most_once=True).key
    source = f"""
import gavel, socket
from gavel.worker import _session
client, begin = gavel.Client(), _session.Session.begin
def begin_after_a_signal_cut_a_write(session, id_):
    session._socket.shutdown(socket.SHUT_WR)
    while client.get_job({key!r}).state == "running":
        pass
    return begin(session, id_)
_session.Session.begin = begin_after_a_signal_cut_a_write
worker = gavel.Worker()
worker.handler({name!r})(lambda _: print("it ran", flush=True))
worker.run()
"""
    with running(source, cluster) as worker:
        assert "it ran" not in worker.communicate(timeout=PATIENCE)[0]
    assert control.get_job(key).state == "waiting"


def test_handlers_that_outlive_their_jobs_leave_a_permit_for_the_next(
    cluster: Cluster, control: gavel.Client, name: str
) -> None:
    source = f"""
import gavel, threading
from gavel.model import Completion, TransactionSpec
worker, client = gavel.Worker(), gavel.Client()
@worker.handler({name!r})
def complete_and_stay(attempt):
    client.transact_many([TransactionSpec((), completes=Completion(attempt.key, attempt.token, b"1"))])
    threading.Event().wait()
worker.run()
"""
    with running(source, cluster):
        jobs = [control.enqueue(name, wait="finished") for _ in range(2 * Permits(1).cells)]
    assert {(job.state, job.attempts) for job in jobs} == {("succeeded", 1)}
