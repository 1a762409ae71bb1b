"""The addresses that a link was given or has learned, and the order in which to dial them."""

import random
import re
from collections.abc import Sequence
from typing import NamedTuple

_MOST_LISTED = 64
_random = random.SystemRandom()  # Processes that were forked from one must not all choose alike.


def is_address(text: str) -> bool:
    return re.fullmatch(r"[^/\s]+:\d+", text) is not None


class Choice(NamedTuple):
    endpoint: str
    is_spare: bool
    """It may well be dead or out of reach, so nothing waits for it."""


class Addresses:
    """What the replicas list may be out of reach from here, or another spelling of what was given.

    So the given addresses are the first choice until a listed one has worked, and the listed ones from then on. The
    others are spares.
    """

    def __init__(self, given: list[str]) -> None:
        self._given = given
        self._listed: list[str] = []
        # Each process has its own order, so a failed replica's streams spread over all the others.
        self._known = _random.sample(given, len(given))
        """The last is the one in use, and the first is the next in turn."""
        self._aliases: dict[str, str] = {}
        """For an address that is not listed: the listed one of the replica that last answered there."""
        self._trusts_list = False

    def is_at(self, address: str | None) -> bool:
        return self._leads_to(self._known[-1], address)

    def was_given(self, address: str | None) -> bool:
        return any(self._leads_to(endpoint, address) for endpoint in self._given)

    def adopt(self, endpoint: str) -> None:
        after = self._known.index(endpoint) + 1
        self._known = self._known[after:] + self._known[:after]

    def learn(self, listed: Sequence[str]) -> None:
        """Takes the list of the replica in use, which has its own address first."""
        if not listed:
            return
        in_use, self._listed = self._known[-1], list(listed[:_MOST_LISTED])
        self._trusts_list |= in_use in self._listed
        if in_use in self._given:
            self._aliases[in_use] = listed[0]
        self._known = [each for each in self._known if each in (in_use, *self._given, *self._listed)]
        for address in self._listed:
            self._aliases.pop(address, None)
            if is_address(address) and address not in self._known:
                self._known.insert(_random.randrange(len(self._known)), address)

    def usable(self) -> list[str]:
        """What was given, and what else is known to be worth dialling."""
        return [each for each in self._known if each in self._given or self._is_first_choice(each)]

    def order(self, aim: str | None) -> list[Choice]:
        """First choices and spares by turns, after the replica that it aims for. Second spellings come last of all."""

        def rank(endpoint: str) -> tuple[bool, bool, bool]:
            is_left = self._replica(endpoint) == self._replica(self._known[-1])
            is_gone = endpoint in self._aliases and self._aliases[endpoint] not in self._listed
            return not self._leads_to(endpoint, aim), not self._is_first_choice(endpoint), is_left or is_gone

        firsts: list[Choice] = []
        spares, twins, seen = [], [], set()
        for endpoint in sorted(self._known, key=rank):
            if self._replica(endpoint) in seen:
                twins.append(Choice(endpoint, is_spare=True))
            elif not firsts or self._is_first_choice(endpoint):
                firsts.append(Choice(endpoint, is_spare=False))
            else:
                spares.append(Choice(endpoint, is_spare=True))
            seen.add(self._replica(endpoint))
        by_turns = [choice for place, first in enumerate(firsts) for choice in (first, *spares[place : place + 1])]
        return by_turns + spares[len(firsts) :] + twins

    def _replica(self, endpoint: str) -> str:
        return self._aliases.get(endpoint, endpoint)

    def _leads_to(self, endpoint: str, address: str | None) -> bool:
        return address in (endpoint, self._replica(endpoint))

    def _is_first_choice(self, endpoint: str) -> bool:
        return endpoint in (self._listed if self._trusts_list else self._given)
