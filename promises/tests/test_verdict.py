import contextlib
import io
import json
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from .. import plan
from ..check import crowd, doctor, effects, keys, verdict
from ..check.history import History

LOAD_S = 60


def event(kind, at=0, **facts):
    return {"kind": kind, "machine": 0, "at": at} | facts


def call(key, at, **facts):
    answer = {"verb": "submit", "code": "ok", "state": "committed", "duplicate": False}
    return event("call", at, key=key, began=at - 0.01, endpoint="replica-0", via="crowd", **answer) | facts


def record(scenario, saves_at, *others):
    run = event("run", scenario=scenario, seed=1, machines=12, gateways=0, secure=False)
    load = [event("began", start=0), event("load_ended", LOAD_S, until=LOAD_S)]
    return [run, *load, *(call(f"k{at}", at) for at in saves_at), *others]


def exit_code(events):
    """These records are too bare to be whole or to prove a crowd, so those checks are left out."""
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        Path(folder, "record.jsonl").write_text("".join(json.dumps(each) + "\n" for each in events))
        stack.enter_context(contextlib.redirect_stdout(io.StringIO()))
        stack.enter_context(mock.patch.object(verdict, "the_record_is_whole"))
        stack.enter_context(mock.patch.object(crowd, "the_crowd_was_short_of_packets"))
        stack.enter_context(mock.patch.object(crowd, "the_crowd_waited"))
        stack.enter_context(mock.patch.object(doctor, "FORGERIES", []))
        return verdict.judge([Path(folder)])


class Verdict(unittest.TestCase):
    def test_steady_service_passes(self):
        self.assertEqual(exit_code(record("crowd", range(LOAD_S))), 0)

    def test_a_gap_fails_a_crowd_on_embedded_gateways(self):
        self.assertEqual(exit_code(record("crowd", [*range(6), *range(49, LOAD_S)])), 3)

    def test_the_crowd_has_no_more_gateways_than_replicas(self):
        self.assertLessEqual(plan.CROWD_GATEWAYS, len(plan.FOUNDERS))

    def test_a_step_that_misses_the_leader_fails_the_run(self):
        for role, code in ("leader", 0), ("follower", 2):
            aim = event("aim", step=0, node="replica-0", role=role)
            self.assertEqual(exit_code(record("faults", range(LOAD_S), aim)), code)

    def test_a_fault_that_is_milder_than_planned_fails_the_run(self):
        kill = event("fault", 12, verb="kill", planned="kill", planned_s=2, asked=10, began=10, ended=12)
        kill |= {"node": "replica-0", "step": 0, "strands": False, "whole_machine": False}
        for changes, code in ({}, 0), ({"planned": "wipe"}, 2), ({"began": 11.5}, 2), ({"began": 10.01}, 2):
            self.assertEqual(exit_code(record("faults", range(LOAD_S), kill | changes)), code)

    def test_a_fault_that_never_happened_fails_the_run(self):
        def missing(*faults):
            _, breaches = verdict.run_check(verdict.the_record_is_whole, History(record("faults", [], *faults)))
            return sum(breach["what"] == "a planned fault never happened" for breach in breaches)

        steps = enumerate(History(record("faults", [])).steps)
        faults = [event("fault", verb="kill", step=n, act=act) for n, step in steps for act in range(len(step.acts))]
        self.assertEqual([missing(*faults), missing(*faults[:-1])], [0, 1])


class Forgeries(unittest.TestCase):
    def test_a_key_that_was_never_read_back_is_passed_over(self):
        work = event("work", noun="transaction", key="k1")
        self.assertEqual(list(doctor.a_stale_read(History(record("faults", [1], work)))), [])


class FinalReads(unittest.TestCase):
    """Replicas disagree both when a request arrives amid the final reads and when work is lost. The order tells which."""

    def alarms(self, *codes):
        work = event("work", noun="transaction", key="k1")
        reads = [call("k1", 2 + n, verb="get", code=code, final=True) for n, code in enumerate(codes)]
        for read in reads:
            read["state"] = "committed" if read["code"] == "ok" else None
        history = History(record("faults", [], work, call("k1", 1, code="unanswered"), *reads))
        checks = keys.saved_work_is_never_lost, keys.replicas_converge
        return [check for check in checks if verdict.run_check(check, history)[1]]

    def test_a_late_request_fails_the_run_and_is_not_called_a_loss(self):
        self.assertEqual(self.alarms("not_found", "ok"), [keys.replicas_converge])

    def test_a_loss_is_called_one(self):
        self.assertIn(keys.saved_work_is_never_lost, self.alarms("ok", "not_found"))


class JobsOfATransaction(unittest.TestCase):
    """Its job has started. A record that was cut short must not pass for proof that it never committed."""

    def is_breach(self, *calls):
        works = event("work", noun="transaction", key="k1"), event("work", noun="job", key="k1.job-0", parent="k1")
        history = History(record("faults", [], *works, *calls, event("start", 2, key="k1.job-0")))
        return bool(verdict.run_check(effects.jobs_are_enqueued_only_by_a_commit, history)[1])

    def test_one_that_was_never_read_back_proves_nothing(self):
        self.assertFalse(self.is_breach(call("k1", 1, state="pending")))
        self.assertFalse(self.is_breach(call("k1", 1, code="unanswered")))

    def test_one_that_was_refused_aborted_or_absent_is_a_breach(self):
        self.assertTrue(self.is_breach(call("k1", 1, code="no_quorum")))
        self.assertTrue(self.is_breach(call("k1", 1, state="aborted")))
        absent = call("k1", 3, verb="get", code="not_found", final=True)
        self.assertTrue(self.is_breach(call("k1", 1, code="unanswered"), absent))
