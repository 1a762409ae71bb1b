"""An attempt owns the transactions that would complete it, whichever client, thread or task of its process sends them.

None is sent once its handler has been asked to stop, since that may have left the work half done. And a handler that
has begun one succeeds only by a commit.
"""

import threading
import weakref

from .errors import Error, OutcomeUnknown, Refused
from .model import Completion
from .v1 import types_pb2 as pb

AttemptId = tuple[str, int]
"""A job's key, and a token."""


class Completing:
    """How far one attempt has got with that."""

    def __init__(self, stopped: threading.Event) -> None:
        self._stopped = stopped
        self.begun = 0
        self.has_committed = False
        self.undecided: dict[str, int] = {}
        """By key, how many calls may yet lead to a commit."""

    @property
    def is_barred(self) -> bool:
        return self._stopped.is_set() and not self.has_committed

    def send(self, key: str) -> Error | None:
        """Comes before a call. With an error, that must not be sent."""
        if self.is_barred and key in self.undecided:
            detail = "the handler has been asked to stop, and an earlier call may yet commit; look the transaction up"
            return OutcomeUnknown("outcome_unknown", detail, key)
        if self.is_barred:
            detail = "the handler has been asked to stop, so it can no longer complete its job; let it return"
            return Refused("attempt_superseded", detail, key)
        self.undecided[key] = self.undecided.get(key, 0) + 1
        return None

    def note(self, key: str, answer: pb.Transaction | Error) -> None:
        if isinstance(answer, Refused):
            if (others := self.undecided.pop(key, 1) - 1) > 0:
                self.undecided[key] = others
        elif isinstance(answer, pb.Transaction) and answer.state != pb.TRANSACTION_STATE_PENDING:
            self.has_committed |= answer.state == pb.TRANSACTION_STATE_COMMITTED
            self.undecided.pop(key, None)


local: "weakref.WeakValueDictionary[AttemptId, Completing]" = weakref.WeakValueDictionary()
"""Those of this process's workers, for as long as the program can reach their attempts."""


def begin(completion: Completion | None) -> None:
    """Comes before its transaction is encoded, which may fail."""
    if completion and (completing := local.get((completion.job_key, completion.token))):
        completing.begun += 1
