"""A restore loses a backlog of which part is on the shelf. Retrying the lost jobs must run those of one concurrency key
in the order in which they were saved.

The control has the same jobs, all in memory. They are listed in order, and a bulk retry follows the list."""

from ..rig import Cluster, expect, gavel, need, until
from ..rig.restores import back_up, listed, run_all, save_in_order

CORES, SECONDS = 1, 22
PREFIX, IN_ORDER = "parcel-3.", list(range(100))
JOBS = [
    {"key": f"parcel-{n % 20}.{n // 20:02}", "queue": "default", "payload": "x" * 1500, "concurrency_key": f"{n % 20}"}
    for n in range(2000)
]


def restore(*flags):
    with Cluster(1, *flags) as cluster:
        save_in_order(cluster.replicas[0], "batch", JOBS)
        back_up(cluster)
    return Cluster(1, *flags, backup=["backup"])


def places(keys):
    order = [int(key.removeprefix(PREFIX)) for key in keys if key.startswith(PREFIX)]
    need(sorted(order) == IN_ORDER, f"these are not all of one key's jobs: {order}")
    return order


def order_of_list(cluster):
    node = cluster.replicas[0]
    cluster.reopen()
    until("every job to be lost", lambda: len(listed(node, "lost")) == len(JOBS))
    return places(listed(node, "lost"))


def test():
    in_memory, on_shelf = restore(), restore("--backlog-mib", 8)
    need(order_of_list(in_memory) == IN_ORDER, "the control's jobs are listed out of order")
    print("listed:", order_of_list(on_shelf))
    gavel("job", "retry", "--state", "lost", "--prefix", PREFIX, *on_shelf.reach())
    order = places(run_all(on_shelf.replicas[0]))
    expect(order == IN_ORDER, f"one key's jobs ran out of order: {order}")
