"""Queues with limits, workers whose jobs take a given time, and finished jobs in large numbers."""

import base64
import os
import subprocess
from collections.abc import Sequence

from .checks import need
from .clients import in_parallel
from .cluster import Cluster, Node
from .restores import save_in_order, take


def set_limits(node: Node, queue: str, **limits: float) -> None:
    status, answer = node.call("PUT", f"/v1/queues/{queue}", limits)
    need(status == 200, f"a change of limits got {answer}")


def sleeping_worker(cluster: Cluster, name: str, queues: Sequence[str], slots: int) -> subprocess.Popen[bytes]:
    """Each job sleeps for its payload, in seconds. See `started`."""
    program = f'echo "$GAVEL_JOB_KEY" >>{name}.started; exec sleep "$(cat)"'
    flags = [word for queue in queues for word in ("--queue", queue)]
    return cluster.participant("worker", name, *flags, "--slots", slots, "--", "sh", "-c", program)


def noise(length: int) -> str:
    """Text that hardly compresses."""
    return base64.b64encode(os.urandom(length * 3 // 4)).decode()


def finish_jobs(node: Node, keys: Sequence[str], result_bytes: int) -> None:
    def finish(_: str) -> None:
        attempt = need(take(node, "finished", 8000), "a take got no job")
        ending = {"token": attempt["token"], "result": noise(result_bytes)}
        status, answer = node.call("POST", f"/v1/jobs/{attempt['key']}/complete", ending)
        need(status == 200, f"a completion got {answer}")

    save_in_order(node, f"saving-{keys[0]}", [{"key": key, "queue": "finished", "payload": 0} for key in keys])
    in_parallel(finish, keys)
