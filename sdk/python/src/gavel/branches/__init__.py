"""Transactions whose parts are the application's own SQL. See `Client.run_transaction`."""

from .transaction import AsyncOpenTransaction, OpenTransaction

__all__ = ["AsyncOpenTransaction", "OpenTransaction"]
