"""A schedule's put or deletion is resent after its caller's token has been replaced. It must not undo a later put.

The control resends with the same token.
"""

import http.client
import json
from contextlib import closing

from ..rig import Cluster, expect, need
from ..rig.cluster import TLS_NAME

CORES, SECONDS = 1, 3
PATH = "/v1/schedules/report"


def test():
    cluster = Cluster(1, is_secure=True)
    (node,) = cluster.replicas

    def send(method, key, body=None):
        token = cluster.token("admin").read_text().strip()
        with closing(http.client.HTTPConnection(node.address, timeout=10)) as connection:
            connection.connect()
            connection.sock = cluster.tls("http/1.1").wrap_socket(connection.sock, server_hostname=TLS_NAME)
            connection.request(method, PATH, body, {"authorization": f"Bearer {token}", "idempotency-key": key})
            return connection.getresponse().status

    def put(label):
        status = send("PUT", label, json.dumps({"cron": "@yearly", "job": {"queue": label, "payload": 0}}))
        need(status == 200, f"a put got {status}")

    def delete():
        return send("DELETE", "deletion")

    def current():
        return node.read(PATH)["job"]["queue"]

    need(delete() == 404, "a schedule that was never put was deleted")
    for label in ("earlier", "later", "earlier"):
        put(label)
    need(current() == "later", "the control failed")

    cluster.token("admin").unlink()
    put("earlier")
    expect(current() == "later", "the resent put undid a later one")
    expect(delete() == 404, "the resent deletion undid a later put")
