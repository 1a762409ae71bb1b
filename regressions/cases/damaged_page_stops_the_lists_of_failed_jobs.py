"""A group of one has a bit flipped in the oldest page of its list of failed jobs. Later failures must still be listed.

The list must not end as if it were whole. The control is the same list before the damage.
"""

from ..rig import Cluster, expect, flip_bit, need, within
from ..rig.restores import listed, save_in_order, take

CORES, SECONDS = 1, 8


def fail_jobs(node, queue, count):
    jobs = [{"key": f"{queue}-{n}", "queue": queue, "payload": 0, "max_attempts": 1} for n in range(count)]
    save_in_order(node, queue, jobs)
    for _ in jobs:
        attempt = need(take(node, queue, 5000), "a take got no job")
        status, answer = node.call("POST", f"/v1/jobs/{attempt['key']}/fail", {"token": attempt["token"], "error": "x"})
        need(status == 200, f"a failure got {answer}")


def read_pages(node, path):
    """The pages of a list, and the error that has ended it, if any."""
    pages, page = [], ""
    while True:
        status, answer = node.call("GET", path + page)
        if status != 200:
            return pages, answer["detail"]
        pages.append(answer)
        if not answer["next_page"]:
            return pages, ""
        page = f"&page={answer['next_page']}"


def failed_keys(node):
    pages, error = read_pages(node, "/v1/jobs?state=failed&limit=7")
    return [job["key"] for page in pages for job in page["jobs"]], error


def test():
    (node,) = Cluster(1).replicas
    fail_jobs(node, "old", 400)
    fail_jobs(node, "new", 1)
    need(listed(node, "failed", "new") == ["new-0"], "the control failed")
    whole, _ = failed_keys(node)
    file = min(node.data.glob("keys/*listed*.pages"))
    flip_bit(file, 100)
    need(node.job("new-0")["state"] == "failed", "the newest job is damaged")
    is_listed = within(20, lambda: node.call("GET", "/v1/jobs?state=failed&queue=new&limit=1000")[1].get("jobs"))
    expect(is_listed, "one damaged page keeps every later failure from being listed")

    keys, error = failed_keys(node)
    expect(7 < len(keys) < len(whole) and keys == whole[-len(keys) :], f"the list has {keys}")
    expect("incomplete" in error, f"a short list ends with {error!r}")
    pages, error = read_pages(node, "/v1/failures?state=failed")
    counted = sum(group["jobs"] for page in pages for group in page["groups"])
    expect(counted == len(keys) and "incomplete" in error, f"{counted} failures are counted, and then comes {error!r}")

    flip_bit(file, 100)
    expect(failed_keys(node) == (whole, ""), "the list is not whole once its page is mended")

    flip_bit(min(node.data.glob("keys/*kept*.pages")), 100)
    expect(within(20, lambda: "incomplete" in failed_keys(node)[1]), "a damaged record stops the list")
    bulk = {"state": "failed", "queue": "new"}
    first = node.call("POST", "/v1/bulk/dismiss", bulk)[1]
    expect(first.get("changed") == 1 and first["next_page"], f"a bulk dismissal got {first}")
    last = node.call("POST", "/v1/bulk/dismiss", {**bulk, "page": first["next_page"]})[1]
    expect("incomplete" in last.get("detail", ""), f"it ended with {last}")
