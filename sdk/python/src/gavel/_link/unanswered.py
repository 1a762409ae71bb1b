"""Keeps a key that one lineage may have taken from being new to another, after a restore from a backup."""

_REMEMBERED = 1 << 16
"""At least so many of the latest keys are remembered, and at most twice as many."""


class Unanswered:
    """The keys whose writes have had an unknown outcome, each with the lineage that it was first sent to."""

    def __init__(self) -> None:
        self._newer: dict[str, int] = {}
        self._older: dict[str, int] = {}

    def lineage_of(self, key: str) -> int | None:
        return self._newer.get(key) or self._older.get(key)

    def note(self, key: str, lineage: int) -> None:
        self._newer[key] = self.lineage_of(key) or lineage
        if len(self._newer) == _REMEMBERED:
            self._newer, self._older = {}, self._newer
