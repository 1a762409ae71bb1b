"""Requests that only a later release could understand."""

from ..wire.exchange import Exchange
from .rig.load import queue_of
from .rig.scene import need

# A field's number, and its value.
UNKNOWN = {999: 1}


async def requests_come_from_a_later_release(cluster, load):
    """Each is sent to every endpoint. The final reads show that none left a trace."""
    site = cluster.site
    await cluster.found(3)
    await load.start()
    for endpoint in site.endpoints:
        stream = await need("a stream", lambda endpoint=endpoint: Exchange.open(site.address(endpoint)))
        job, transaction = load.job(), load.transaction(["shard-0"])
        spec = {"key": job.key, "queue": queue_of("go"), "payload": b'{"text":""}'}
        part = {"shard": "shard-0", "payload": f'{{"add":1,"item":"{transaction.key}"}}'.encode()}
        requests = {
            "in a request": {"submit_job": {"job": spec}} | UNKNOWN,
            "in a submission": {"submit_job": {"job": spec} | UNKNOWN},
            "in a job": {"submit_job": {"job": spec | UNKNOWN}},
            "in a part": {"submit_transaction": {"transaction": {"key": transaction.key, "parts": [part | UNKNOWN]}}},
            "in a read": {"get_job": {"key": job.key} | UNKNOWN},
            "in a cancellation": {"cancel_job": {"key": job.key} | UNKNOWN},
            "as the kind of request": UNKNOWN,
        }
        for where, request in requests.items():
            reply = await stream.ask(request)
            site.trial("unknowns", f"a field {where}", reply.get("problem", {}).get("code"), "invalid")
        for work in job, transaction:
            reply = await stream.ask({f"get_{work.noun}": {"key": work.key}})
            site.trial("unknowns", "a read on that stream", reply.get("problem", {}).get("code"), "not_found")
        stream.close()
        routes = [
            ("GET", f"/v2/jobs/{job.key}", None),
            ("GET", f"/v1/job/{job.key}", None),
            ("GET", f"/v1/jobs/{job.key}/unknown", None),
            ("POST", f"/v1/transactions/{transaction.key}/cancel", None),
            ("PUT", f"/v1/jobs/{job.key}", job.body | {"unknown": 1}),
        ]
        for method, path, body in routes:
            answer = await load.ask(method, path, body, endpoint)
            site.trial("unknowns", f"{method} {path}", answer.get("code"), "invalid")


INCIDENTS = [requests_come_from_a_later_release]
