"""The gateways that a link knows of, and the order in which to try them."""

import copy
import itertools
import random
import re
from collections.abc import Sequence
from dataclasses import dataclass

from .. import _wire
from ..errors import Error

RANDOM = random.SystemRandom()
"""Processes that were forked from one must not all choose alike."""


def is_address(text: str) -> bool:
    return re.fullmatch(r"[^/\s]+:\d+", text) is not None


@dataclass
class Endpoint:
    address: str
    is_given: bool
    is_listed: bool = False
    is_exclusive: bool = False
    """It is listed once among others, so it leads to one gateway alone."""
    is_drill: bool = False
    """Its last failure was a drill's refusal."""
    failures: int = 0
    """How many attempts in a row have got no greeting."""
    refusal: Error | None = None
    """Its last word, if that was that it will never serve this link."""


class Endpoints:
    def __init__(self, given: list[str], learns: bool) -> None:
        self._learns = learns
        self._known = [Endpoint(address, is_given=True) for address in RANDOM.sample(given, len(given))]
        """The next to be tried is first."""

    def addresses(self) -> list[str]:
        return [known.address for known in self._known]

    def learn(self, listed: Sequence[str]) -> None:
        self._known = [known for known in self._known if known.is_given or known.address in listed]
        if self._learns:
            for address in set(filter(is_address, listed)).difference(self.addresses()):
                self._known.insert(RANDOM.randint(0, len(self._known)), Endpoint(address, is_given=False))
        for known in self._known:
            known.is_listed = known.address in listed
            known.is_exclusive = list(listed).count(known.address) == 1 and len(listed) > 1

    def learn_if_ignorant(self, listed: Sequence[str]) -> None:
        """Takes the list of a gateway that cannot serve, which may be older than any other."""
        if not any(known.is_listed for known in self._known):
            self.learn(listed)

    def are_all_drills(self) -> bool:
        """Whether every address that was given has last answered as a drill does."""
        return all(known.is_drill for known in self._known if known.is_given)

    def may_have_several(self) -> bool:
        return self._learns or len(self._known) > 1

    def may_lead_elsewhere(self, current: str) -> bool:
        """Whether any address could lead to another gateway than the one at `current`."""
        return any(known.address != current or not known.is_exclusive for known in self._known)

    def start_search(self, leaving: str, try_first: str) -> None:
        """Puts those that are not listed after the rest, then those that failed, and last the one being left."""
        self._known.sort(key=lambda known: (known.address == leaving, known.failures > 0, not known.is_listed))
        self._known.sort(key=lambda known: known.address != try_first)

    def worth_trying(self, current: str | None) -> list[Endpoint]:
        """The current stream's address is passed over if it is listed, since it is then no balancer's."""
        return [known for known in self._known if not (known.is_listed and known.address == current)] or self._known

    def round(self, current: str | None) -> list[Endpoint]:
        """Given and learned addresses take turns: all the given may be retired, or all the learned out of reach."""
        turns = {True: itertools.count(), False: itertools.count()}
        return sorted(self.worth_trying(current), key=lambda known: next(turns[known.is_given]))

    def put_last(self, tried: Endpoint) -> None:
        self._known.sort(key=lambda known: known is tried)

    def note(self, tried: Endpoint, failure: Error | None) -> None:
        """Records how an attempt ended: with a greeting, or else with this error."""
        tried.failures = tried.failures + 1 if failure else 0
        tried.is_drill = failure.code == "conflict" if failure else tried.is_drill
        is_refusal = failure and (failure.code == "overloaded" or not _wire.is_retryable(failure))
        tried.refusal = failure if is_refusal else None

    def forget_refusals(self) -> None:
        """Once a gateway has taken the stream, the others may have changed their minds too, as with a new token."""
        for known in self._known:
            known.refusal = None

    def any_refusal(self) -> Error | None:
        """It says more of why there is no stream than an endpoint that does not answer."""
        return next((known.refusal for known in self._known if known.refusal), None)

    def general_refusal(self) -> Error | None:
        """Why calls fail at once: every gateway has refused or would, or most have refused the token.

        A learned address that gives no answer may only be out of reach from here, and is not counted.
        """
        counted = [known for known in self._known if known.is_given or not known.failures or known.refusal]
        refusals = [known.refusal for known in counted if known.refusal]
        of_token = [refusal for refusal in refusals if refusal.code == "unauthenticated"]
        if 2 * len(of_token) > len(counted):
            return of_token[0]
        is_unanimous = len(refusals) == len(counted)
        # One that is only full may have room later.
        if is_unanimous and refusals:
            mildest = copy.copy(next(filter(_wire.is_retryable, refusals), refusals[0]))
            mildest._holds_everywhere = True
            return mildest
        return next((refusal for refusal in refusals if refusal._holds_everywhere), None)
