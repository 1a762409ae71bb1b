"""What a check lets pass after a fault, it must not let pass without one."""

import unittest

from ..check import effects, incidents, verdict
from ..check.history import History
from .test_verdict import event, record

PROBE = "worker-probe-2"


def is_breach(check, *events):
    return bool(verdict.run_check(check, History(record("members", [], *events)))[1])


def dispatch(token, number, at=10):
    return event("dispatch", at, worker=PROBE, token=token, place=[7, number])


def reopened(at):
    return event("session", at, probe=PROBE)


def lease_lost(at=11):
    return event("lease_lost", at, worker=PROBE)


def ended(at, session=7):
    return event("session_ended", at, node=PROBE, session=session)


class AnAttemptBeyondTheLimit(unittest.TestCase):
    def is_breach(self, *events, again_at=12):
        return is_breach(
            effects.attempts_start_once_with_rising_tokens,
            event("work", noun="job", key="k1", max_attempts=1),
            dispatch(100, 1),
            event("start", 10, key="k1", worker=PROBE, attempt=1, token=100),
            event("start", again_at, key="k1", worker="worker-probe-3", attempt=2, token=200),
            *events,
        )

    def test_is_allowed_however_late_the_worker_hears_of_its_loss(self):
        for at in 13, 28:
            self.assertFalse(self.is_breach(dispatch(150, 2), ended(at)))

    def test_is_a_breach_if_the_worker_had_no_other_job(self):
        alone = dispatch(150, 2), event("settled", 11, worker=PROBE, session=7, numbers=[2]), ended(13)
        self.assertTrue(self.is_breach(*alone))
        never_arrived = (
            event("work", 9, noun="job", key="k2"),
            event("call", 20, verb="get", key="k2", code="ok", state="lost", attempts=1),
        )
        self.assertFalse(self.is_breach(*alone, *never_arrived))

    def test_is_a_breach_if_the_session_never_ended(self):
        for again_at in 12, 30:
            self.assertTrue(self.is_breach(again_at=again_at))

    def test_is_a_breach_if_only_another_session_ended(self):
        self.assertTrue(self.is_breach(ended(11, session=6)))

    def test_is_a_breach_if_the_first_was_settled(self):
        self.assertTrue(self.is_breach(event("settled", 11, worker=PROBE, session=7, numbers=[1]), ended(13)))

    def test_is_a_breach_if_the_session_ended_only_afterwards(self):
        self.assertTrue(self.is_breach(dispatch(250, 2), ended(13)))

    def test_is_allowed_if_the_worker_came_back_from_a_lapse(self):
        came_back = dispatch(150, 2), reopened(16), dispatch(250, 3, 17)
        self.assertFalse(self.is_breach(*came_back, lease_lost()))
        self.assertTrue(self.is_breach(*came_back))
        self.assertTrue(self.is_breach(*came_back, lease_lost(15)))

    def test_is_a_breach_if_the_worker_came_back_before_the_next_attempt(self):
        self.assertTrue(self.is_breach(dispatch(150, 2), dispatch(250, 3, 13), reopened(20), lease_lost()))

    def test_is_a_breach_if_the_worker_came_back_within_its_lease(self):
        heard = dispatch(160, 3, 13), event("settled", 14, worker=PROBE, session=7, numbers=[3])
        self.assertTrue(self.is_breach(dispatch(150, 2), *heard, reopened(16), lease_lost()))
        self.assertFalse(self.is_breach(dispatch(150, 2), *heard, reopened(19), lease_lost()))

    def test_is_a_breach_if_the_first_was_settled_after_a_lapse(self):
        settled = event("settled", 17, worker=PROBE, session=7, numbers=[1])
        self.assertTrue(self.is_breach(dispatch(150, 2), reopened(16), settled, lease_lost()))


class ABadCallInDoubt(unittest.TestCase):
    def test_is_a_breach_unless_a_node_was_killed_during_its_batch(self):
        call = event("bad_call", 11, began=10, code="outcome_unknown")
        check = incidents.only_a_fault_leaves_a_bad_call_in_doubt
        kills = [event("kill", began + 0.1, began=began) for began in (9, 10.5, 12)]
        self.assertEqual([is_breach(check, call, kill) for kill in kills], [True, False, True])
