"""`bookshop.py order COUNT` places orders, and `bookshop.py work` sends their receipts."""

import contextlib
import os
import sys

from sqlalchemy import cast, create_engine, func, select
from sqlalchemy.dialects.postgresql import JSONB
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column

import gavel

engine = create_engine(os.environ["DATABASE_URL"])


class Base(DeclarativeBase):
    pass


class Order(Base):
    __tablename__ = "orders"
    id: Mapped[int] = mapped_column(primary_key=True)
    title: Mapped[str]
    has_receipt: Mapped[bool] = mapped_column(default=False)


class CardDeclined(Exception):
    pass


def place_order(title: str, is_paid: bool) -> None:
    with Session(engine) as session, session.begin():
        order = Order(title=title)
        session.add(order)
        session.flush()
        session.execute(select(func.gavel.enqueue("receipts", cast({"order": order.id}, JSONB))))
        if not is_paid:
            # This rolls back the job, with the order.
            raise CardDeclined


def send_receipt(attempt: gavel.Attempt) -> None:
    with Session(engine) as session, session.begin():
        # The order is always there, since a job starts only after its transaction has committed.
        session.get_one(Order, attempt.json()["order"]).has_receipt = True


if sys.argv[1] == "order":
    for number in range(int(sys.argv[2])):
        with contextlib.suppress(CardDeclined):
            place_order(f"Volume {number}", is_paid=number % 10 != 0)
else:
    worker = gavel.Worker(slots=4)
    worker.handler("receipts")(send_receipt)
    worker.run()
