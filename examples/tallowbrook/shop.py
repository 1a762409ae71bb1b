"""The order service: PUT /orders/7 with {"item": "taper", "quantity": 2}. It keeps no state of its own."""

import json
import os
import sys
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from sqlalchemy import create_engine
from sqlalchemy.exc import OperationalError
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column

import gavel

client = gavel.Client()
inventory_db = create_engine(os.environ["INVENTORY_DB"])  # MySQL
orders_db = create_engine(os.environ["ORDERS_DB"])  # PostgreSQL


class Base(DeclarativeBase):
    pass


class Stock(Base):
    __tablename__ = "stock"
    item: Mapped[str] = mapped_column(primary_key=True)
    on_shelf: Mapped[int]


class Order(Base):
    __tablename__ = "orders"
    id: Mapped[int] = mapped_column(primary_key=True)
    item: Mapped[str]
    quantity: Mapped[int]


class SoldOutError(Exception):
    pass


def place_order(order_id: int, item: str, quantity: int) -> None:
    """Takes the stock, records the order and enqueues its shipment: all of that, or none."""
    if not isinstance(item, str) or not isinstance(quantity, int) or quantity <= 0:
        raise ValueError("name an item and a positive quantity")

    def checkout(tx: gavel.OpenTransaction) -> None:
        stock = tx.join("inventory", inventory).get(Stock, item, with_for_update=True)
        if stock is None or stock.on_shelf < quantity:
            raise SoldOutError(f"there are not {quantity} of {item} left")
        stock.on_shelf -= quantity
        tx.join("orders", orders).add(Order(id=order_id, item=item, quantity=quantity))
        tx.enqueue("shipping", {"order": order_id})

    with Session(inventory_db) as inventory, Session(orders_db) as orders:
        # With a key, a customer who asks again gets no second order.
        client.run_transaction(checkout, key=f"order-{order_id}")


class Shop(BaseHTTPRequestHandler):
    def do_PUT(self) -> None:
        try:
            basket = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            place_order(int(self.path.removeprefix("/orders/")), basket["item"], basket["quantity"])
        except SoldOutError as error:
            self.answer(HTTPStatus.CONFLICT, str(error))
        except (gavel.OutcomeUnknown, gavel.Unavailable, OperationalError) as error:
            self.answer(HTTPStatus.SERVICE_UNAVAILABLE, f"ask again: {type(error).__name__}")
        except (gavel.Refused, KeyError, TypeError, ValueError) as error:
            self.answer(HTTPStatus.BAD_REQUEST, repr(error))
        else:
            self.answer(HTTPStatus.CREATED, "placed")

    def answer(self, status: HTTPStatus, text: str) -> None:
        self.send_response(status)
        self.end_headers()
        self.wfile.write(f"{text}\n".encode())


# Both are kept by the cluster, and repeating them changes nothing, so each start of the shop can say them again.
client.limit_rate("carrier", 100)  # The carrier allows so many calls a second, however many shippers there are.
client.put_schedule("report", "*/2 * * * * *", gavel.JobSpec("reports"), timezone="Europe/London")

ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Shop).serve_forever()
