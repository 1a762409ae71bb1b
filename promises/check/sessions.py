"""What became of the probe workers' sessions. A worker can hear of its loss any time later."""

import math
from typing import Any

Event = dict[str, Any]


class Sessions:
    def __init__(self, events: dict[str, list[Event]]) -> None:
        # The worker, session and number of each token's dispatch.
        self.places = {each["token"]: (each["worker"], *each["place"]) for each in events["dispatch"]}
        self.last_tokens = {place[:2]: token for token, place in sorted(self.places.items())}
        self.settled = {(each["worker"], each["session"], n) for each in events["settled"] for n in each["numbers"]}
        self.ended = {(each["node"], each["session"]) for each in events["session_ended"]}
        self.events = events

    def may_have_lapsed_under(self, token: int, next_token: int, lease_s: float) -> bool:
        """Whether its worker may have come back from a lost lease, to find that the job's next attempt had been sent.
        A lapsed session is sent nothing until it is opened again, and the cluster has not heard it for a lease."""
        worker, session, _ = place = self.places[token]
        if place in self.settled:
            return False
        heard: dict[int, Event] = {}
        for each in self.events["dispatch"]:
            if (each["worker"], each["place"][0]) == (worker, session):
                heard.setdefault(each["place"][1], each)
        until = min((each["at"] for each in heard.values() if each["token"] >= next_token), default=math.inf)
        # The cluster heard the worker at some time between each of these two.
        answers = [
            (heard[number]["at"], each["at"])
            for each in self.events["settled"]
            if (each["worker"], each["session"]) == (worker, session)
            for number in each["numbers"]
            if number in heard
        ]
        return any(
            not any(opened["at"] - lease_s < first and last < opened["at"] for first, last in answers)
            for opened in self.events["session"]
            if opened["probe"] == worker and heard[place[2]]["at"] < opened["at"] < until
        )

    def may_have_ended_under(self, token: int, next_token: int) -> bool:
        """Whether the attempt may have ended with its session, before the job's next attempt was sent.
        Tokens rise with the log, so a session that was given a token from `next_token` on was still open then."""
        place = self.places[token]
        session = place[:2]
        return session in self.ended and place not in self.settled and self.last_tokens[session] < next_token

    def was_alone_and_proven(self, token: int) -> bool:
        """Whether its session had settled every other attempt that it heard of, and at least one."""
        place = self.places[token]
        others = {each for each in self.places.values() if each[:2] == place[:2]} - {place}
        return bool(others) and others <= self.settled
