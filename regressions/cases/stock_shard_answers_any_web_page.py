"""The stock shard's --http must refuse a request from another site's page. A replica, which does, is the control."""

import http.client

from ..rig import Cluster, expect, need

CORES, SECONDS = 1, 1


def ask_as_a_page(address, path, host="elsewhere.example"):
    connection = http.client.HTTPConnection(address, timeout=10)
    connection.request("GET", path, headers={"Host": host, "Origin": "http://elsewhere.example"})
    return connection.getresponse().status


def test():
    cluster = Cluster(1)
    cluster.shard("stock", "--http", "127.0.0.1:7411")
    need(ask_as_a_page(cluster.replicas[0].address, "/v1/queues") == 403, "the control failed")
    status = ask_as_a_page("127.0.0.1:7411", "/stock/sku")
    expect(status == 403, f"the stock shard answered a foreign web page with {status}")
    status = ask_as_a_page("127.0.0.1:7411", "/stock/sku", host="127.0.0.1:7411")
    expect(status == 403, f"the stock shard answered a foreign page that knew its address with {status}")
