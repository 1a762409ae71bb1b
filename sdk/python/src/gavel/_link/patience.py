"""How long a replica that owes an answer may be silent before another is sought."""

import time

_MOST_DOUBLINGS = 3
_QUIET_SPELL = 4.0
_ASK_LAPSES_AFTER = 2.0
_MOST_GRANTED = 2.0


class Patience:
    def __init__(self, least: float) -> None:
        self._least = least
        self._silences, self._last_silence = 0, 0.0
        self.asked = 0.0
        """By the last frame, however old. It tells of the crowd that would move with this stream."""
        self._asked_at = 0.0

    def grant(self, millis: int) -> None:
        """Every frame says how much its replica would like. That holds until the stream has been idle for a while."""
        self.asked, self._asked_at = min(millis / 1000, _MOST_GRANTED), time.monotonic()

    def note_silence(self) -> None:
        """A second silence soon after the first is probably load, which moving makes worse.

        So each doubles the patience, and each quiet spell undoes one doubling.
        """
        self._silences, self._last_silence = min(self._doublings() + 1, _MOST_DOUBLINGS), time.monotonic()

    def now(self) -> float:
        """For a wait that begins now."""
        asked = self.asked if time.monotonic() < self._asked_at + _ASK_LAPSES_AFTER else 0
        return max(asked, self._least * (1 << self._doublings()))

    def _doublings(self) -> int:
        return max(self._silences - int((time.monotonic() - self._last_silence) / _QUIET_SPELL), 0)
