"""How long a replica that owes an answer may be silent before another is sought."""

import random
import time

from ..v1 import exchange_pb2 as pb

_MOST_DOUBLINGS = 3
_QUIET_SPELL = 4.0
_ASK_LAPSES_AFTER = 2.0
_MOST_GRANTED = 2.0
_BENEFIT_OF_DOUBT = 0.5
_HEAD_START_IN_CROWD = 1.5
"""A crowd's dials are slow because there are so many, and a second dial each would double them."""
_PACES_TO_DIAL = 3
"""A dial takes as many packets as this many frames, and a network with a firm pace has none to spare."""
_LONGEST_FIRST_PAUSE = 3.0


class Patience:
    def __init__(self, least: float) -> None:
        self._least = least
        self._silences, self._last_silence = 0, 0.0
        self._asked = 0.0
        """By the last frame, however old. It tells of the crowd that would move with this stream."""
        self._asked_at = 0.0
        self.is_in_crowd = False
        self._firm_pace = 0.0

    def grant(self, frame: pb.Replies) -> None:
        """Every frame says how much its replica would like. That holds until the stream has been idle for a while."""
        self._asked, self._asked_at = min(frame.patience_ms / 1000, _MOST_GRANTED), time.monotonic()
        self.is_in_crowd = frame.crowded
        self._firm_pace = frame.pace_ms / 1000 if frame.firm_pace else 0

    def first_pause(self) -> float:
        """How long to wait before dialling, when the stream has broken or been sent away."""
        return random.uniform(0, min(_PACES_TO_DIAL * self._firm_pace, _LONGEST_FIRST_PAUSE))

    def head_start(self) -> float:
        """How long a dial has before another joins it."""
        return _HEAD_START_IN_CROWD if self.is_in_crowd else max(self.now(), self._asked) / 2

    def benefit_of_doubt(self) -> float:
        """How long a silent stream stays in use while no other can be had."""
        return max(2 * _HEAD_START_IN_CROWD if self.is_in_crowd else _BENEFIT_OF_DOUBT, 2 * self._asked)

    def note_silence(self) -> None:
        """A second silence soon after the first is probably load, which moving makes worse.

        So each doubles the patience, and each quiet spell undoes one doubling.
        """
        self._silences, self._last_silence = min(self._doublings() + 1, _MOST_DOUBLINGS), time.monotonic()

    def now(self) -> float:
        """For a wait that begins now."""
        asked = self._asked if time.monotonic() < self._asked_at + _ASK_LAPSES_AFTER else 0
        return max(asked, self._least * (1 << self._doublings()))

    def _doublings(self) -> int:
        return max(self._silences - int((time.monotonic() - self._last_silence) / _QUIET_SPELL), 0)
