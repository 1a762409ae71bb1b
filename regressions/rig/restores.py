"""What the cases about restores share: backups, a worker's calls over HTTP, and jobs in large numbers."""

import uuid
from typing import Any

from .checks import need, until
from .cluster import Cluster, Node
from .processes import gavel


def back_up(cluster: Cluster, path: str = "backup") -> None:
    gavel("cluster", "backup", path, *cluster.reach())


def post(node: Node, path: str, body: dict[str, Any]) -> tuple[int, dict[str, Any]]:
    """Repeats a call, as a worker must, while the node is out of touch with its majority."""

    def attempt() -> tuple[int, dict[str, Any]] | None:
        status, answer = node.call("POST", path, body)
        return None if answer.get("code") in ("no_quorum", "outcome_unknown") else (status, answer)

    return until(f"a majority to answer {path}", attempt)


def take(node: Node, queue: str = "default", wait_ms: int = 1000) -> dict[str, Any] | None:
    """An attempt, or None if no job came."""
    body = {"worker": "worker-http", "request": uuid.uuid4().hex, "lease_ms": 60_000}
    status, attempt = post(node, f"/v1/queues/{queue}/take?wait_ms={wait_ms}", body)
    need(status in (200, 204), f"a take got {attempt}")
    return attempt if status == 200 else None


def run_all(node: Node, queue: str = "default") -> list[str]:
    """Completes a queue's jobs one by one until no more come, and returns their keys."""
    keys = []
    while attempt := take(node, queue, 2000):
        keys.append(attempt["key"])
        status, answer = post(node, f"/v1/jobs/{attempt['key']}/complete", {"token": attempt["token"]})
        need(status == 200, f"a completion got {answer}")
    return keys


def save_in_order(node: Node, name: str, jobs: list[dict[str, Any]]) -> None:
    for first in range(0, len(jobs), 100):
        request = "PUT", f"/v1/transactions/{name}-{first}?wait=applied", {"jobs": jobs[first : first + 100]}
        until("a batch to be saved", lambda request=request: node.call(*request)[0] == 200)


def listed(node: Node, state: str, queue: str = "default") -> list[str]:
    """The keys of a queue's jobs in that state."""
    keys, page = [], ""
    while True:
        answer = node.read(f"/v1/jobs?state={state}&queue={queue}&limit=1000{page}")
        keys += [job["key"] for job in answer["jobs"]]
        if not answer["next_page"]:
            return keys
        page = f"&page={answer['next_page']}"
