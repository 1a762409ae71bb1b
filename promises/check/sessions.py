"""What became of the probe workers' sessions. No clock is read, since a worker can hear of its loss much later."""

from typing import Any

Event = dict[str, Any]


class Sessions:
    def __init__(self, events: dict[str, list[Event]]) -> None:
        # The worker, session and number of each token's dispatch.
        self.places = {each["token"]: (each["worker"], *each["place"]) for each in events["dispatch"]}
        self.last_tokens = {place[:2]: token for token, place in sorted(self.places.items())}
        self.settled = {(each["worker"], each["session"], n) for each in events["settled"] for n in each["numbers"]}
        self.ended = {(each["node"], each["session"]) for each in events["session_ended"]}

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
