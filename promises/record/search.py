"""How one of the crowd finds a replica: "Searching", "In a crowd" and "Waiting" in docs/protocol.md.

Where that can be read in two ways, this takes the one that dials sooner.
"""

import asyncio
import math
import random
import time
from dataclasses import dataclass, field

DIAL_S, MOST_HEAD_START_S, CROWDED_HEAD_START_S = 4, 2, 1.5
FIRST_PAUSE_S, PAUSE_EACH_S, MOST_PAUSE_S, WAIT_SILENCE_S = 0.02, 0.4, 2, 4
WAITING_EXTRA_S, MOST_HELD_UP_S, FIRM_PACES, MOST_FIRM_PAUSE_S = 1, 4, 3, 3


def _spread():
    return random.uniform(0.5, 1.5)


@dataclass
class Failure:
    unheard: bool
    at: float = field(default_factory=time.time)
    spread: float = field(default_factory=_spread)


@dataclass
class Dial:
    connecting: asyncio.Future
    began: float = field(default_factory=time.time)
    head_start_s: float = 0
    waiting: bool = False
    # The last Leave whose list was compared with those of the other waiting dials.
    compared: dict | None = None

    @property
    def stream(self):
        return self.connecting.result() if self.connecting.done() else None

    @property
    def deadline(self):
        return self.stream.leave_at + WAIT_SILENCE_S if self.waiting else self.began + DIAL_S


class Search:
    """Its member calls `step` whenever there is news, and at `due`."""

    def __init__(self, member, patience_s, crowded):
        self.member, self.dials, self.failures, self.pauses = member, {}, {}, {}
        self.head_start_s, self.may_hold_back = CROWDED_HEAD_START_S if crowded else patience_s / 2, crowded
        # The dial that has the head start, and when the next may begin.
        self.ahead, self.next_at, self.due = None, 0, 0
        self.first_pause_ends = self.second_head_start_ends = 0
        # When the search began, or a waiting dial last ended.
        self.fresh_at = time.time()

    def pause_first(self, pace_s):
        self.first_pause_ends = time.time() + random.uniform(0, min(FIRM_PACES * pace_s, MOST_FIRM_PAUSE_S))

    def wait_on(self, replica, stream):
        """Takes over a stream that was in use."""
        if replica in self.dials:
            self._end(replica, "dropped")
        self.dials[replica] = Dial(asyncio.get_running_loop().create_future())
        self.dials[replica].connecting.set_result(stream)

    def step(self):
        """The replica and the stream that have welcomed it, if any has."""
        now = time.time()
        for replica, dial in list(self.dials.items()):
            if dial.stream and dial.stream.welcomed and not dial.stream.refused:
                self._end(replica, "welcomed")
                return replica, dial.stream
            self._review(replica, dial, now)
        self._start_dials(now)
        return None

    def close(self):
        for replica in list(self.dials):
            self._end(replica, "dropped")

    def _review(self, replica, dial, now):
        stream = dial.stream
        if stream and stream.stalled[:1] == [self.member.site.listen(replica)]:
            if self._newly_covered(dial):
                self.member.crowd.count(replica, "covered")
                if not dial.waiting:
                    # It never waited, so the record must not count it as a wait.
                    self.member.leaves_at.pop(stream, None)
                self._fail(replica, "covered", unreached=False)
                return
            dial.waiting = True
            if now >= dial.deadline:
                self._fail(replica, "silent", unreached=False)
            elif dial is self.ahead:
                self.ahead, self.next_at = None, 0
        elif stream and (stream.leave or stream.barred):
            broken = dial.waiting and stream.leave and stream.leave["stalled"]
            self._fail(replica, "broken" if broken else "refused", unreached=False)
        elif now >= dial.deadline or (dial.connecting.done() and (not stream or stream.reading.done())):
            self._fail(replica, "broken", unreached=not dial.waiting)

    def _newly_covered(self, dial):
        new, dial.compared = dial.stream.leave is not dial.compared, dial.stream.leave
        others = [other for other in self.dials.values() if other.waiting and other is not dial]
        return new and any(set(dial.stream.stalled) <= set(other.stream.stalled) for other in others)

    def _fail(self, replica, how, unreached):
        dial = self._end(replica, how)
        failure = self.failures[replica] = Failure(unheard=unreached or how == "silent")
        most = min(PAUSE_EACH_S * len(self.member.round), MOST_PAUSE_S)
        self.pauses[replica] = min(2 * self.pauses.get(replica, FIRST_PAUSE_S / 2), most)
        if dial is self.ahead:
            self.ahead, self.next_at = None, 0
        if unreached and dial.head_start_s and self.may_hold_back:
            self.may_hold_back, self.second_head_start_ends = False, failure.at + dial.head_start_s * _spread()

    def _end(self, replica, how):
        dial = self.dials.pop(replica)
        if dial.waiting:
            self.fresh_at = time.time()
        if dial.stream:
            self.member.note_wait(replica, dial.stream, how)
        if how != "welcomed" and not dial.connecting.cancel() and dial.stream:
            dial.stream.close()
        return dial

    def _start_dials(self, now):
        member, self.due = self.member, math.inf
        stalled = {address for dial in self.dials.values() if dial.waiting for address in dial.stream.stalled}
        for replica in list(member.round):
            if replica in self.dials or member.site.listen(replica) in stalled:
                continue
            failure, at = self.failures.get(replica), self.first_pause_ends
            if failure:
                pause_s, extra_s = (MOST_PAUSE_S, WAITING_EXTRA_S) if stalled else (self.pauses[replica], 0)
                at = max(at, failure.at + pause_s * failure.spread + extra_s)
            on_the_side = stalled and failure and failure.unheard
            if not on_the_side:
                bound = max(self.fresh_at, failure.at if failure else 0) + MOST_HELD_UP_S
                at = max(at, min(max(self.next_at, self.second_head_start_ends), bound))
            if at > now:
                self.due = min(self.due, at)
                continue
            self.dials[replica] = Dial(member.dial(replica))
            if not on_the_side:
                if self.ahead:
                    self.head_start_s = min(2 * self.head_start_s, MOST_HEAD_START_S)
                self.ahead, self.next_at = self.dials[replica], now + self.head_start_s
                self.ahead.head_start_s = self.head_start_s
        self.due = min([self.due, *(dial.deadline for dial in self.dials.values())])
