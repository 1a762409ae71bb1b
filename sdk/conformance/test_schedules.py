"""Cron schedules."""

from datetime import datetime, timezone

from rig import Cluster, Sdk, until


def test_each_tick_reaches_a_worker_once_through_a_failover(sdk: Sdk, cluster: Cluster, name: str) -> None:
    client, worker = sdk.client(cluster.endpoints), sdk.worker(endpoints=cluster.endpoints)
    made = client.call("put_schedule", name=name, cron="* * * * * *", job={"queue": name, "payload": {"text": "tick"}})
    assert (made["name"], made["timezone"], made["missed"]) == (name, "UTC", "latest")
    until("a tick has started", lambda: worker.said("started"))
    with cluster.killed(cluster.leader()):
        until("four have", lambda: len(worker.said("started")) >= 4)
        assert client.call("get_schedule", name=name)["jobs"] >= 4
        assert "code" not in client.call("delete_schedule", name=name)
    assert client.call("get_schedule", name=name)["code"] == "not_found"

    stamps = (key.partition("@")[2] for key in worker.said("started"))
    ticks = sorted(int(datetime.strptime(stamp, "%Y-%m-%dT%H:%M:%S%z").timestamp()) for stamp in stamps)
    assert ticks == list(range(ticks[0], ticks[0] + len(ticks)))


def test_a_bad_schedule_leaves_the_good_one_as_it_was(sdk: Sdk, name: str) -> None:
    client, job = sdk.client(), {"queue": name, "payload": None}
    good = {"name": name, "cron": "0 9 1 1 *", "timezone": "Asia/Tokyo", "missed": "skip"}
    made = client.call("put_schedule", job=job, **good)
    assert datetime.fromtimestamp(made["next_at_ms"] / 1000, timezone.utc).strftime("%m-%d %H:%M") == "01-01 00:00"

    for bad in [{"cron": "61 * * * *"}, {"timezone": "Mars/Olympus"}]:
        assert client.call("put_schedule", job=job, **good | bad)["code"] == "invalid"
    [listed] = [it for it in client.call("list_schedules")["results"] if it["name"] == name]
    assert listed == good | {"next_at_ms": made["next_at_ms"], "jobs": 0}
