"""Client and worker libraries for Gavel, which decides transactions across shards and hands out jobs.

A payload or a result can be any value. `bytes` are sent as they are, and anything else as JSON. Times are in seconds.
"""

from .branches import AsyncOpenTransaction, OpenTransaction
from .client import AsyncClient, Client
from .credentials import Credentials
from .errors import (
    BatchError,
    Denied,
    Error,
    Invalid,
    KeyExpired,
    KeyReused,
    NotFound,
    OutcomeUnknown,
    Refused,
    Replaced,
    Unavailable,
)
from .model import (
    Completion,
    Job,
    JobSpec,
    Part,
    ShardRemoval,
    Transaction,
    TransactionSpec,
    UnappliedPart,
    Vote,
    new_key,
)
from .queues import AttemptError, BulkResult, JobPage, ListedJob, Queue, QueueLimits
from .schedules import Schedule
from .worker import Attempt, Finish, PermanentFailure, Snooze, Worker

__all__ = [
    "AsyncClient",
    "AsyncOpenTransaction",
    "Attempt",
    "AttemptError",
    "BatchError",
    "BulkResult",
    "Client",
    "Completion",
    "Credentials",
    "Denied",
    "Error",
    "Finish",
    "Invalid",
    "Job",
    "JobPage",
    "JobSpec",
    "KeyExpired",
    "KeyReused",
    "ListedJob",
    "NotFound",
    "OpenTransaction",
    "OutcomeUnknown",
    "Part",
    "PermanentFailure",
    "Queue",
    "QueueLimits",
    "Refused",
    "Replaced",
    "Schedule",
    "ShardRemoval",
    "Snooze",
    "Transaction",
    "TransactionSpec",
    "UnappliedPart",
    "Unavailable",
    "Vote",
    "Worker",
    "new_key",
]
