"""Runs jobs. Give a `Worker` a handler for each queue, and then run it."""

from .attempt import Attempt, Finish, PermanentFailure, Snooze
from .worker import Worker

__all__ = ["Attempt", "Finish", "PermanentFailure", "Snooze", "Worker"]
