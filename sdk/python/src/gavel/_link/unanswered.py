"""Keeps a key that one lineage may have taken from being new to another, after a restore from a backup."""

import re
from collections.abc import Iterable

_REMEMBERED = 1 << 16
"""At least so many of the latest keys are in each table, and at most twice as many."""
_CASELESS = re.compile(
    r"(?ai:[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}|[0-7][0-9a-hjkmnp-tv-z]{25})(\.job-[0-9]+)?",
)
"""Letter case counts in every key but a UUID, a ULID, or one of those with `.job-N`."""


class Unanswered:
    """The keys whose writes have had an unknown outcome, each with the lineage that it was first sent to."""

    def __init__(self) -> None:
        self._own = _Table()
        self._jobs = _Table()
        """Those of transactions' jobs, apart so that they crowd out no call's own."""
        self._lineages: set[int] = set()

    def lineage_for(self, key: str, job_keys: Iterable[str], latest: int) -> int:
        """The only lineage that may take these keys for new."""
        if self._lineages <= {0, latest}:
            return latest
        noted = (table.get(each) for each in map(_fold_case, (key, *job_keys)) for table in (self._own, self._jobs))
        return next((lineage for lineage in noted if lineage and lineage != latest), latest)

    def note(self, key: str, job_keys: Iterable[str], lineage: int) -> None:
        self._lineages.add(lineage)
        self._own.note(_fold_case(key), lineage)
        for job_key in job_keys:
            self._jobs.note(_fold_case(job_key), lineage)


def _fold_case(key: str) -> str:
    return key.lower() if _CASELESS.fullmatch(key) else key


class _Table:
    def __init__(self) -> None:
        self._newer: dict[str, int] = {}
        self._older: dict[str, int] = {}

    def get(self, key: str) -> int | None:
        return self._newer.get(key) or self._older.get(key)

    def note(self, key: str, lineage: int) -> None:
        self._newer[key] = self.get(key) or lineage
        if len(self._newer) == _REMEMBERED:
            self._newer, self._older = {}, self._newer
