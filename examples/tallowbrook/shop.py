"""The order service: PUT /orders/7 with {"item": "taper", "quantity": 2}. It keeps no state of its own."""

import json
import sys
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import gavel

client = gavel.Client()


def place_order(order_id: int, item: str, quantity: int) -> gavel.Transaction:
    """Takes the stock, records the order and enqueues its shipment: all of that, or none."""
    take = {"function": "take", "args": {"wanted": item, "quantity": quantity}}
    record = {"function": "record_order", "args": {"id": order_id, "item": item, "quantity": quantity}}
    return client.transact(
        gavel.Part("inventory", take),
        gavel.Part("orders", record),
        jobs=[gavel.JobSpec("shipping", {"order": order_id})],
        key=f"order-{order_id}",  # So a customer who asks again gets the same answer, and no second order.
        wait="applied",
    )


class Shop(BaseHTTPRequestHandler):
    def do_PUT(self) -> None:
        try:
            basket = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            order = place_order(int(self.path.removeprefix("/orders/")), basket["item"], basket["quantity"])
        except (gavel.OutcomeUnknown, gavel.Unavailable) as error:
            self.answer(HTTPStatus.SERVICE_UNAVAILABLE, f"ask again: {error}")
        except (gavel.Refused, KeyError, TypeError, ValueError) as error:
            self.answer(HTTPStatus.BAD_REQUEST, repr(error))
        else:
            status = {"committed": HTTPStatus.CREATED, "aborted": HTTPStatus.CONFLICT}.get(order.state)
            self.answer(status or HTTPStatus.SERVICE_UNAVAILABLE, order.reason or "placed")

    def answer(self, status: HTTPStatus, text: str) -> None:
        self.send_response(status)
        self.end_headers()
        self.wfile.write(f"{text}\n".encode())


# Both are kept by the cluster, and repeating them changes nothing, so each start of the shop can say them again.
client.limit_rate("carrier", 100)  # The carrier allows so many calls a second, however many shippers there are.
client.put_schedule("report", "*/2 * * * * *", gavel.JobSpec("reports"), timezone="Europe/London")

ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Shop).serve_forever()
