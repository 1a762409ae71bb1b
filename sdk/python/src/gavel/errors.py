"""Why a call failed, or a worker stopped."""

from typing import Any


class Error(Exception):
    """The base of Gavel's errors.

    `code` is spelled as in HTTP and on the command line, and `detail` says what to do.
    `key` is that of the request, which the client may have made. Use it to try again.
    `retry_after` is the least time that the cluster asked for before another try, or 0.
    """

    _ends_at_reopen = False
    _holds_everywhere = False

    def __init__(self, code: str, detail: str, key: str = "", retry_after: float = 0) -> None:
        super().__init__(code, detail, key)
        self.code = code
        self.detail = detail
        self.key = key
        self.retry_after = retry_after

    def __str__(self) -> str:
        return f"{self.code}: {self.detail}" + (f" (key {self.key!r})" if self.key else "")


class OutcomeUnknown(Error):
    """The request may yet take effect. Send it again with the same key."""


class KeyExpired(Error):
    """The key is too old to check. It may have run once, and was not run now."""


class NotFound(Error):
    """Nothing had been saved under the key."""


class Refused(Error):
    """The call had no effect, and never will."""


class Unavailable(Refused):
    """The cluster could not take the request in time, or another transaction was in its way. It may later."""


class KeyReused(Refused):
    """The key is on record for a different request, which may have taken effect. Read it before using a new key."""


class Invalid(Refused):
    """The request is malformed or too large, or is meant for another cluster."""


class Denied(Refused):
    """The token is missing or bad (`unauthenticated`), or does not allow this (`forbidden`)."""


class BatchError(Error):
    """Some calls of a batch have failed. The others have succeeded, so this is neither `Refused` nor in doubt.

    `results` has each call's answer or `Error`, in order, and `failed` has those errors, by their places in the batch.
    """

    def __init__(self, results: list[Any]) -> None:
        self.results = results
        self.failed = {index: result for index, result in enumerate(results) if isinstance(result, Error)}
        index, first = next(iter(self.failed.items()))
        super().__init__("batch", f"{len(self.failed)} of {len(results)} calls failed; call {index} got {first}")

    def __reduce__(self) -> tuple[Any, ...]:
        return BatchError, (self.results,)


class Replaced(Error):
    """A later process has taken the worker's name."""
