"""Orders of events that a real cluster seldom gives the Python worker."""

from gavel import Attempt
from gavel.v1 import exchange_pb2 as pb
from gavel.worker._docket import Docket, Ending


class Worker:
    def __init__(self) -> None:
        self.started: list[Attempt] = []
        self.docket = Docket(lambda _, attempt: self.started.append(attempt), lambda _: None, lambda _: None)
        self.open(1)

    def open(self, session: int) -> None:
        self.session = session
        self.docket.open(pb.SessionOpened(session=session))

    def dispatch_first(self, *revoked: int) -> None:
        message = pb.Assignments(session=self.session, revoked=revoked)
        message.dispatches.add(number=1)
        assert self.docket.receive(message)


def test_a_dispatch_that_comes_with_its_revocation_never_starts() -> None:
    worker = Worker()
    worker.dispatch_first(1)
    worker.dispatch_first()
    assert not worker.started


def test_a_grant_from_before_a_dispatch_does_not_start_it_again() -> None:
    worker = Worker()
    worker.dispatch_first()
    worker.open(1)
    worker.dispatch_first()
    assert len(worker.started) == 1


def test_a_handler_that_outlives_its_session_does_not_end_the_next_ones_job() -> None:
    worker = Worker()
    worker.dispatch_first()
    worker.open(2)
    worker.dispatch_first()
    old, current = worker.started
    assert not worker.docket.finish(old, Ending(dispatch=1))
    assert not worker.docket.unsettled
    assert worker.docket.finish(current, Ending(dispatch=1))
