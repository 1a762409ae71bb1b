"""The timetable's clock, which all machines share. It stops for whatever is late.

So faults keep their lengths, their order and their overlaps, however slow a machine or its disk is.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from itertools import count

from ..plan import LEAD_S, Step
from .board import Board
from .site import sleep_until

# Other acts are meant to happen while these are under way.
UNAWAITED = "lead", "join", "leave", "reopen", "settle", "swap_disk"
# The load is heavier for this long before and after each of a step's first few acts.
BURST_S, BURSTS = 0.4, 6
# A step that has been put off for this long goes ahead, and fails the run.
PATIENCE_S = 60
# Posted in place of a later moment.
READY, GIVEN_UP = 0, -1


class Clock:
    """One step's."""

    def __init__(self, board: Board, step: Step, index: int, due: float) -> None:
        self.board, self.step, self.index = board, step, index
        # The moment that the acts' times count from. It only moves later.
        self.origin = due

    async def start(self, prepare: Callable[[float], Awaitable[bool]] | None) -> bool:
        """Puts the step off until `prepare`, which one machine gives, has it ready in time. False if it never does."""
        last_try, attempts = self.origin + PATIENCE_S, count()
        while True:
            name = f"{self.index} try {next(attempts)}"
            if prepare:
                await sleep_until(self.origin - LEAD_S)
                if await prepare(self.origin):
                    self.board.post(name, READY)
                else:
                    self.board.post(name, time.time() + LEAD_S if time.time() < last_try else GIVEN_UP)
            if (due := await self.board.read(name)) in (READY, GIVEN_UP):
                return due == READY
            self.origin = due

    def mark(self, act: int, edge: str) -> None:
        """Says that the act at that place in the step has done its harm (`begin`), or undone it (`end`)."""
        self.board.post(f"{self.index} {edge} {act}", time.time())

    async def moment(self, offset: float) -> float:
        """When the step will be that far along, which is known once all that comes earlier has happened."""
        origin = self.origin
        for place, act in enumerate(self.step.acts):
            for edge, planned in ("begin", act.begin), ("end", act.end):
                if planned < offset and act.verb not in UNAWAITED:
                    origin = max(origin, await self.board.read(f"{self.index} {edge} {place}") - planned)
        self.origin = max(self.origin, origin)
        return origin + offset

    async def reach(self, offset: float) -> None:
        await sleep_until(await self.moment(offset))

    async def follow(self) -> None:
        """Keeps `origin` up to date, so that an act that is late still has its burst."""
        await asyncio.gather(*(self.moment(math.nextafter(act.begin, math.inf)) for act in self.step.acts))

    async def finish(self, machine: int, machines: int) -> float:
        """When the last machine was done."""
        self.board.post(f"{self.index} done {machine}", time.time())
        return max([await self.board.read(f"{self.index} done {each}") for each in range(machines)])

    def is_in_a_burst(self, now: float) -> bool:
        return any(abs(now - self.origin - act.begin) < BURST_S for act in self.step.acts[:BURSTS])


class Progress:
    """What the load needs to know of the timetable. Each moment is set before it comes."""

    def __init__(self) -> None:
        self.clock: Clock | None = None
        self.until = self.backup_at = self.disaster_at = math.inf

    def is_in_a_burst(self, now: float) -> bool:
        return self.clock is not None and self.clock.is_in_a_burst(now)

    async def follow(self, clock: Clock) -> None:
        for act in clock.step.acts:
            if act.verb == "backup":
                self.backup_at = await clock.moment(act.begin) - 0.5
            elif act.verb == "restore":
                self.disaster_at = await clock.moment(act.begin + 2)
