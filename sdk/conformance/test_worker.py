"""Workers: each dispatch starts once, each ending arrives, and a lost attempt stops."""

import copy
import signal
import time
from pathlib import Path

import gavel
from gavel.v1 import exchange_pb2 as pb
from rig import GO_AWAY, LEASE, Cluster, Json, Proxy, Sdk, Stream, state_after, until


def run(control: gavel.Client, queue: str, order: Json) -> gavel.Job:
    return control.enqueue(queue, order, max_attempts=2, backoff=0, wait="finished")


def finish(item: str, add: int) -> Json:
    return {"do": "finish", "text": "shipped", "parts": [{"shard": "shard-0", "payload": {"item": item, "add": add}}]}


def test_each_way_for_a_handler_to_end(sdk: Sdk, control: gavel.Client, name: str) -> None:
    worker = sdk.worker()
    done = run(control, name, {"text": "done"})
    assert (done.state, done.attempts, done.json()) == ("succeeded", 1, "done")
    for do, attempts in ("fail", 2), ("crash", 2), ("give_up", 1):
        job = run(control, name, {"do": do, "text": "no label"})
        assert (job.state, job.attempts) == ("failed", attempts) and "no label" in job.error

    # Neither of these fits the protocol as it is, and neither may stop the worker.
    for padding in "", "x", "xx":
        assert "€€" in run(control, name, {"do": "give_up", "text": padding + "€" * 2000}).error
    huge = run(control, name, {"text": "x" * 70_000})
    assert (huge.state, huge.attempts) == ("succeeded", 1)
    assert huge.result == b"gavel: result dropped: it has 70002 bytes, and the limit is 65536"
    assert huge.result_dropped == "it has 70002 bytes, and the limit is 65536"

    tokens = worker.said("token")
    assert tokens == sorted(set(tokens)) and worker.said("attempt")[:3] == [1, 1, 2]


def test_a_repeated_dispatch_starts_nothing(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str, tmp_path: Path
) -> None:
    proxy.on_reply = lambda stream, reply: [reply] * (2 if reply.HasField("assignments") else 1)

    def ask_for_everything(stream: Stream, request: pb.Request) -> bool:
        if request.HasField("open_worker"):
            request.open_worker.received = 0
        return True

    proxy.on_request = ask_for_everything
    worker = sdk.worker()
    ended = run(control, name, {"text": ""}).key
    held = control.enqueue(name, {"text": "", "gate": str(tmp_path / "gate")}).key
    worker.until_said("started", held)

    # A new stream repeats what is running. The proxy repeats all the rest.
    old = proxy.until_stream_with("assignments")
    old.cut()
    proxy.until_stream_with("assignments", other_than=old).inject(*proxy.received("assignments"))
    last = run(control, name, {"text": ""}).key
    (tmp_path / "gate").touch()
    assert control.get_job(held, wait="finished").attempts == 1
    assert worker.said("started") == [ended, held, last]


def test_a_stale_epoch_is_rejected_on_the_current_stream_and_on_an_abandoned_one(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str
) -> None:
    def after_a_forgery(reply: pb.Reply) -> list[pb.Reply]:
        if not reply.assignments.dispatches:
            return [reply]
        forged = copy.deepcopy(reply)
        forged.assignments.epoch -= 1
        forged.assignments.dispatches[0].job_key = "forged"
        return [forged, reply]

    proxy.on_reply = lambda stream, reply: after_a_forgery(reply)
    sdk.keepalive_timeout = 2
    worker = sdk.worker()
    proxy.until_declared()
    first = run(control, name, {"text": ""})

    old = proxy.until_stream_with("session_opened")
    old.flowing.clear()
    proxy.until_stream_with("session_opened", other_than=old)
    old.flowing.set()

    def repeat_on_the_old_stream(stream: Stream, reply: pb.Reply) -> list[pb.Reply]:
        if not reply.assignments.dispatches:
            return [reply]
        # An SDK need not read the old stream. One that does hears of the job there first.
        old.inject(*after_a_forgery(reply))
        time.sleep(0.3)
        return [reply]

    proxy.on_reply = repeat_on_the_old_stream
    second = run(control, name, {"text": ""})
    assert worker.said("started") == [first.key, second.key]


def test_a_dropped_dispatch_is_fetched_and_a_dropped_ending_is_sent_again(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str
) -> None:
    worker = sdk.worker()
    stream = proxy.until_declared()
    proxy.on_reply = lambda stream, reply: [] if reply.assignments.dispatches else [reply]
    dropped = control.enqueue(name, {"text": "first"}).key
    until("the dispatch is dropped", lambda: any(reply.assignments.dispatches for reply in stream.replies))

    proxy.on_reply = lambda stream, reply: [reply]
    proxy.on_request = lambda stream, request: not request.worker_report.endings
    next_one = control.enqueue(name, {"text": "second"}).key
    until(
        "both endings are dropped",
        lambda: {ending.dispatch for report in stream.sent("worker_report") for ending in report.endings} == {1, 2},
    )

    proxy.on_request = lambda stream, request: True
    stream.cut()
    jobs = [control.get_job(key, wait="finished") for key in (dropped, next_one)]
    assert [(job.attempts, job.json()) for job in jobs] == [(1, "first"), (1, "second")]
    assert sorted(worker.said("started")) == sorted([dropped, next_one])


def test_cancelling_a_job_stops_its_handler_even_if_the_word_is_lost(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str
) -> None:
    worker = sdk.worker()
    stream = proxy.until_declared()
    told, untold = (control.enqueue(name, {"gate": "/never"}).key for _ in range(2))
    for key in told, untold:
        worker.until_said("started", key)
    control.cancel_job(told)
    worker.until_said("stopped", told)
    assert worker.said("stopped") == [told]

    proxy.on_reply = lambda stream, reply: [] if reply.assignments.stop else [reply]
    control.cancel_job(untold)
    until("the word is lost", lambda: sum(len(reply.assignments.stop) for reply in stream.replies) == 2)
    assert worker.said("stopped") == [told]
    stream.cut()
    worker.until_said("stopped", untold)


def test_a_transaction_finishes_a_job_only_if_it_commits(
    sdk: Sdk, cluster: Cluster, control: gavel.Client, name: str
) -> None:
    sdk.worker()
    shipped, short = run(control, name, finish(name, 1)), run(control, name, finish(name, -2))
    assert (shipped.state, shipped.json()) == ("succeeded", "shipped")
    assert (short.state, short.attempts) == ("failed", 2) and "shard-0" in short.error
    control.transact(gavel.Part("shard-0", {"item": name, "add": 0}), wait="applied")
    assert cluster.stock("shard-0", name) == (1, 0)


def test_a_worker_that_has_lost_its_lease_has_no_effect_and_starts_afresh(
    sdk: Sdk, cluster: Cluster, control: gavel.Client, proxy: Proxy, name: str, tmp_path: Path
) -> None:
    gate = tmp_path / "gate"
    worker = sdk.worker()
    shipment = control.enqueue(name, finish(name, 1) | {"gate": str(gate)}, backoff=0).key
    endless = control.enqueue(name, {"gate": "/never"}, at_most_once=True).key
    for key in shipment, endless:
        worker.until_said("started", key)

    # The cluster hears no heartbeat or claim, and nothing is left for the worker to return to.
    proxy.on_request = lambda stream, request: request.WhichOneof("body") not in ("worker_report", "open_worker")
    proxy.on_reply = lambda stream, reply: [] if reply.HasField("session_refused") else [reply]
    sdk.worker("heir", cluster.endpoints).until_said("started", shipment)
    assert control.cancel_job(endless).state == "cancelled"
    gate.touch()
    stale = until("the old attempt tries to finish", lambda: proxy.received("transaction"))[0].transaction
    assert control.get_transaction(stale.key).abort_cause == "stale_attempt"

    proxy.on_request, proxy.on_reply = lambda stream, request: True, lambda stream, reply: [reply]
    for stream in list(proxy.streams):
        stream.cut()
    worker.until_said("stopped", endless)
    job = control.get_job(shipment, wait="finished")
    assert (job.state, job.attempts) == ("succeeded", 2)
    control.transact(gavel.Part("shard-0", {"item": name, "add": 0}), wait="applied")
    assert cluster.stock("shard-0", name) == (1, 0)


def test_what_is_left_of_an_old_session_does_not_touch_the_new_one(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str, tmp_path: Path
) -> None:
    worker = sdk.worker()
    stream = proxy.until_declared()
    old = control.enqueue(name, {"text": "old", "gate": str(tmp_path / "old"), "stubborn": True}, at_most_once=True).key
    worker.until_said("started", old)
    dispatch = copy.deepcopy(next(reply for reply in proxy.received("assignments") if reply.assignments.dispatches))

    def end_the_session(stream: Stream, request: pb.Request) -> bool:
        if request.HasField("worker_report"):
            request.worker_report.goodbye = True
            proxy.on_request = lambda stream, request: True
        return True

    proxy.on_request = end_the_session
    assert control.get_job(old, wait="finished").state == "lost"
    new = control.enqueue(name, {"text": "new", "gate": str(tmp_path / "new")}).key
    worker.until_said("started", new)

    # Both jobs have the number 1. The old handler ends, and the old session's messages arrive late.
    (tmp_path / "old").touch()
    dispatch.assignments.dispatches[0].number = 2
    dispatch.assignments.revoked.append(1)
    held = pb.Reply(id=dispatch.id, session_refused=pb.SessionRefused(reason="REASON_HELD"))
    stream.inject(dispatch, held, *proxy.received("session_refused"))
    assert state_after(control, new, 0.6) == "running"

    (tmp_path / "new").touch()
    job = control.get_job(new, wait="finished")
    assert (job.attempts, job.json()) == (1, "new")
    assert worker.said("started") == [old, new] and new not in worker.said("stopped")


def test_shutting_down_takes_no_new_job_and_keeps_the_lease_until_the_last_is_done(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str, tmp_path: Path
) -> None:
    worker = sdk.worker()
    slow = control.enqueue(name, {"text": "slow", "gate": str(tmp_path / "gate")}).key
    worker.until_said("started", slow)
    worker.process.send_signal(signal.SIGTERM)
    last = until("it has asked for no more", lambda: [sent for sent in proxy.sent("open_worker") if not sent.slots])[0]
    until(
        "that has been granted",
        lambda: any(reply.session_opened.serial >= last.claim.serial for reply in proxy.received("session_opened")),
    )
    unwanted = control.enqueue(name, {"text": ""}).key
    time.sleep(1.25 * LEASE)
    (tmp_path / "gate").touch()

    assert worker.exit() == "shutdown"
    job = control.get_job(slow)
    assert (job.attempts, job.json()) == (1, "slow")
    assert control.get_job(unwanted).attempts == 0
    assert proxy.sent("worker_report")[-1].goodbye


def test_shutting_down_does_not_take_an_earlier_grant_for_its_last(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str
) -> None:
    proxy.on_reply = lambda stream, reply: [reply] if reply.HasField("welcome") else []
    worker = sdk.worker()
    stream = proxy.until_stream_with("session_opened")
    key = control.enqueue(name, {"text": "done"}, at_most_once=True, wait="started").key
    worker.process.send_signal(signal.SIGTERM)
    until("it has asked for no more", lambda: len(proxy.sent("open_worker")) > 1)

    # The first grant says that nothing is running, which is no longer so.
    stream.inject(proxy.received("session_opened")[0])
    time.sleep(0.2)
    proxy.on_reply = lambda stream, reply: [reply]
    stream.cut()
    assert control.get_job(key, wait="finished").state == "succeeded"
    assert worker.exit() == "shutdown"


def test_shutting_down_takes_neither_of_two_earlier_grants_for_its_last(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str
) -> None:
    proxy.on_reply = lambda stream, reply: [reply] if reply.HasField("welcome") else []
    worker = sdk.worker()
    stream = proxy.until_stream_with("session_opened")
    stream.inject(proxy.received("welcome")[-1])
    until("it has been granted two claims", lambda: len(proxy.received("session_opened")) > 1)
    key = control.enqueue(name, {"text": "done"}, at_most_once=True, wait="started").key
    worker.process.send_signal(signal.SIGTERM)
    until("it has asked for no more", lambda: not proxy.sent("open_worker")[-1].slots)

    stream.inject(*proxy.received("session_opened")[:2])
    time.sleep(0.2)
    proxy.on_reply = lambda stream, reply: [reply]
    stream.cut()
    assert control.get_job(key, wait="finished").state == "succeeded"
    assert worker.exit() == "shutdown"


def test_a_move_brings_only_the_payloads_that_the_worker_lacks(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str
) -> None:
    worker = sdk.worker()
    old = proxy.until_declared()
    worker.until_said("started", control.enqueue(name, {"gate": "/never"}).key)
    proxy.on_reply = lambda stream, reply: [] if reply.assignments.dispatches else [reply]
    lacked = control.enqueue(name, {"gate": "/never"}, wait="started").key

    # It hears that the second is running, and moves again before that arrives.
    old.cut()
    old = proxy.until_stream_with("session_opened", other_than=old)
    until("it is dropped again", lambda: any(reply.assignments.dispatches for reply in old.replies))
    time.sleep(0.1)
    proxy.on_reply = lambda stream, reply: [reply]
    old.cut()
    worker.until_said("started", lacked)
    new = proxy.until_stream_with("session_opened", other_than=old)
    assert {each.job_key for reply in new.replies for each in reply.assignments.dispatches} == {lacked}


def test_a_move_neither_stops_a_job_nor_starts_it_again(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str, tmp_path: Path
) -> None:
    worker = sdk.worker()
    held = control.enqueue(name, {"text": "held", "gate": str(tmp_path / "gate")}).key
    worker.until_said("started", held)

    # The stream is closed with a dispatch still on its way.
    old = proxy.until_stream_with("session_opened")
    proxy.on_reply = lambda stream, reply: [] if stream is old else [reply]
    unseen = control.enqueue(name, {"text": "unseen"}, wait="started").key
    old.inject(GO_AWAY)
    until("it has left", lambda: old.is_cut)
    worker.until_said("started", unseen)
    (tmp_path / "gate").touch()
    jobs = [control.get_job(key, wait="finished") for key in (held, unseen)]
    assert [(job.attempts, job.json()) for job in jobs] == [(1, "held"), (1, "unseen")]
    assert worker.said("started") == [held, unseen] and not worker.said("stopped")


def test_it_stops_if_its_name_is_taken_or_the_cluster_is_another(sdk: Sdk, control: gavel.Client, name: str) -> None:
    first = sdk.worker()
    key = control.enqueue(name, {"gate": "/never"}, backoff=0).key
    first.until_said("started", key)
    second, stranger = sdk.worker(), sdk.worker(cluster="another")
    assert first.exit() == "replaced" and first.said("stopped") == [key]
    assert second.until_said("started", key)["attempt"] == 2
    assert stranger.exit() == "refused"


def test_a_worker_that_was_away_does_not_take_its_name_back_from_a_successor(
    sdk: Sdk, cluster: Cluster, control: gavel.Client, proxy: Proxy, name: str
) -> None:
    sdk.keepalive_timeout = 600
    first = sdk.worker()
    stream = proxy.until_declared()
    # Its heartbeats are lost, and the news that its lease has expired waits for it.
    stream.flowing.clear()
    proxy.on_request = lambda *_: False
    until("its lease has expired", lambda: f"{name}-worker" not in cluster.workers())
    second = sdk.worker(endpoints=cluster.endpoints)
    key = control.enqueue(name, {"gate": "/never"}, at_most_once=True).key
    second.until_said("started", key)

    proxy.on_request = lambda *_: True
    stream.flowing.set()
    until("one of them stops", lambda: first.said("exit") or second.said("exit"))
    assert (first.said("exit"), second.said("exit"), control.get_job(key).state) == (["replaced"], [], "running")


def test_nothing_follows_a_goodbye_whose_answer_is_slow(sdk: Sdk, proxy: Proxy) -> None:
    worker = sdk.worker()
    proxy.until_stream_with("session_opened")
    proxy.on_reply = lambda stream, reply: [] if reply.HasField("session_refused") else [reply]
    worker.process.terminate()
    assert worker.exit() == "shutdown"
    assert proxy.sent("worker_report")[-1].goodbye


def test_a_refused_connection_fails_no_job_for_good(sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str) -> None:
    refusal = pb.Reply(problem={"code": "CODE_INVALID", "detail": "says the proxy"})
    sdk.worker()
    proxy.until_stream_with("session_opened")
    proxy.on_reply = lambda stream, reply: [refusal if reply.HasField("welcome") else reply]
    job = run(control, name, finish(name, 1))
    # An SDK that finishes jobs on the worker's own stream meets no refusal.
    assert job.state == "succeeded" or (job.attempts == 2 and "says the proxy" in job.error), job


def test_a_worker_that_never_had_a_session_leaves_its_name_to_a_later_one(
    sdk: Sdk, cluster: Cluster, control: gavel.Client, proxy: Proxy, name: str
) -> None:
    proxy.on_request = lambda stream, request: not request.HasField("open_worker")
    first = sdk.worker()
    until("its claim is dropped", lambda: proxy.sent("open_worker"))
    time.sleep(0.2)  # Starts are told apart to within the time that a claim takes.
    second = sdk.worker(endpoints=cluster.endpoints)
    assert run(control, name, {"text": ""}).state == "succeeded"

    proxy.on_request = lambda stream, request: True
    for stream in list(proxy.streams):
        stream.cut()
    until("one of them stops", lambda: first.said("exit") or second.said("exit"))
    assert (first.said("exit"), second.said("exit")) == (["replaced"], [])


def test_a_worker_keeps_its_job_while_an_earlier_one_contests_its_name(
    sdk: Sdk, cluster: Cluster, control: gavel.Client, proxy: Proxy, name: str
) -> None:
    def age_by_an_hour(stream: Stream, request: pb.Request) -> bool:
        if request.HasField("open_worker"):
            request.open_worker.claim.serial += 3_600_000
        return True

    holder = sdk.worker(endpoints=cluster.endpoints)
    control.enqueue(name, {"gate": "/never"}, at_most_once=True)
    until("the job starts", lambda: holder.said("started"))
    proxy.on_request = age_by_an_hour
    earlier = sdk.worker()
    until("one of them stops", lambda: holder.said("exit") or earlier.said("exit"))
    assert (holder.said("exit"), earlier.said("exit")) == ([], ["replaced"])
    assert not holder.said("stopped") and len(holder.said("started")) == 1
