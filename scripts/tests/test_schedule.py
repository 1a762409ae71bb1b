import random
import tempfile
import unittest
from pathlib import Path

from scripts.stages.jobs import Job, Kind, Pin
from scripts.stages.plan import GROUPS, STAGES, plan, with_imported_tests
from scripts.stages.running import Result
from scripts.stages.schedule import Schedule, divide, is_noisy
from scripts.stages.sources import reads_a_clock
from scripts.stages.times import Times


def job(name, kind=Kind.PATIENT, cores=2, seconds=1, needs=(), **rest):
    return Job(name, [], kind, cores, needs=frozenset(needs), seconds=seconds, **{"in_memory": True} | rest)


def play(jobs, core_count):
    """Runs them in imagined time. Returns each one's start, its end, its reserved cores and those that it may use."""
    schedule, now, spans = Schedule(list(range(core_count))), 0, {}
    schedule.add(jobs)
    while schedule.waiting or schedule.running:
        for started, pinned in schedule.start():
            spans[started] = now, now + started.seconds, schedule.running[started], pinned
        first = min(schedule.running, key=lambda it: spans[it][1])
        now = spans[first][1]
        schedule.end(first, has_passed=True)
    return spans


def starts(jobs, core_count):
    return {job.name: span[0] for job, span in play(jobs, core_count).items()}


class Scheduling(unittest.TestCase):
    def test_lanes_share_no_core_and_leave_none_out(self):
        for count, sizes in [(1, [1]), (15, [15]), (16, [8, 8]), (20, [10, 10]), (32, [8, 8, 8, 8])]:
            cores = list(range(3, 3 + count))
            self.assertEqual([len(lane) for lane in divide(cores)], sizes)
            self.assertEqual([core for lane in divide(cores) for core in lane], cores)

    def test_every_job_runs_once_and_is_protected_on_any_machine(self):
        for seed, core_count in enumerate([1, 2, 3, 8, 17, 32] * 5):
            rng, jobs = random.Random(seed), [job("build", Kind.PREPARES, 0, 20), job("copy", Kind.IDLE, 0, 30)]
            for number in range(120):
                kind, pin = rng.choice([Kind.IDLE, Kind.PATIENT, Kind.TIMED, Kind.LAST]), rng.choice(list(Pin))
                size, needs = (rng.choice([1, 2, 4, 8]), rng.uniform(1, 50)), rng.choice([["build"], ["copy"]])
                jobs.append(job(str(number), kind, *size, needs, pin=pin, in_memory=rng.random() < 0.8))
            spans = play(jobs, core_count)
            self.assertCountEqual(spans, jobs)
            for one, (began, ended, reserved, pinned) in spans.items():
                self.assertLessEqual(set(reserved), set(pinned))
                self.assertGreaterEqual(len(reserved), min(one.cores, core_count))
                for other, (other_began, other_ended, other_reserved, _) in spans.items():
                    if other.name in one.needs:
                        self.assertGreaterEqual(began, other_ended)
                    if other is not one and began < other_ended and other_began < ended:
                        self.assertFalse(one.kind is Kind.TIMED and is_noisy(other))
                        self.assertFalse(one.kind is Kind.LAST)
                        self.assertFalse(one.kind is Kind.PATIENT and other.kind in (Kind.PREPARES, Kind.IDLE))
                        self.assertFalse(set(reserved) & set(other_reserved))

    def test_the_longest_starts_first(self):
        self.assertEqual(starts([job("short"), job("long", seconds=5)], 2), {"long": 0, "short": 5})

    def test_patient_jobs_wait_for_idle_ones_and_timed_ones_for_both(self):
        jobs = [job("idle", Kind.IDLE, seconds=7), job("patient"), job("timed", Kind.TIMED, seconds=9)]
        self.assertEqual(starts(jobs, 2), {"idle": 0, "patient": 7, "timed": 8})

    def test_timed_jobs_take_half_of_the_cores_or_one_lane(self):
        jobs = [job(str(n), Kind.TIMED, cores=4) for n in range(10)]
        for core_count, at_once in [(8, 2), (20, 2), (32, 4)]:
            self.assertEqual(list(starts(jobs, core_count).values()).count(0), at_once)

    def test_timed_jobs_wait_for_jobs_that_are_not_yet_listed(self):
        schedule = Schedule([0, 1])
        schedule.add([job("timed", Kind.TIMED), job("last", Kind.LAST)])
        self.assertEqual(list(schedule.start(is_complete=False)), [])

    def test_small_jobs_do_not_keep_a_large_one_waiting(self):
        jobs = [
            job("first", seconds=10),
            job("large", cores=8, seconds=9),
            *(job(str(n), seconds=3) for n in range(30)),
        ]
        self.assertEqual(starts(jobs, 8)["large"], 10)

    def test_a_failure_takes_out_only_what_needs_it(self):
        schedule, build = Schedule([0, 1]), job("build", Kind.PREPARES, 0)
        needs = {"early": "build:a", "late": "build:b", "whole": "build", "indirect": "whole"}
        schedule.add([build])
        list(schedule.start())
        schedule.add(job(name, needs=[need]) for name, need in needs.items())
        schedule.met.add("build:a")
        schedule.end(build, has_passed=False)
        self.assertEqual([it.name for it in schedule.abandon()], ["late", "whole", "indirect"])
        self.assertEqual([it.name for it, _ in schedule.start()], ["early"])

    def test_each_stage_brings_what_it_needs(self):
        for stages in [*([name] for name in STAGES), *GROUPS.values()]:
            parts = plan(stages, Times([]), None)
            needs = {need.partition(":")[0] for part in parts for need in part.needs}
            self.assertLessEqual(needs | set(stages), {part.name for part in parts})


class Dealing(unittest.TestCase):
    def times(self, text):
        file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "times.tsv"
        file.write_text(text)
        return Times([file, file.with_name("missing")])

    def test_shares_are_even_and_keep_their_order(self):
        times = self.times("1\ts/a\n6\ts/b\n2\ts/c\n3\ts/d\n99\ts/gone\n")
        self.assertEqual(times.deal("s", list("abcd"), 7), [(["b"], 6), (list("acd"), 6)])

    def test_each_test_is_dealt_once_with_or_without_a_time_and_no_share_is_empty(self):
        tests = [f"t{n}" for n in range(50)]
        for text in (
            "",
            "5\ts/t1\n",
            "0.0\ts/t1\n0.0\ts/t2\n",
            "900\ts/t1\n" + "".join(f"0\ts/{it}\n" for it in tests[2:]),
        ):
            shares = [share for share, _ in self.times(text).deal("s", tests, 10)]
            self.assertCountEqual([test for share in shares for test in share], tests)
            # An empty share would name no test, and so run them all.
            self.assertTrue(all(shares))

    def test_a_share_records_its_tests_and_any_other_job_itself(self):
        times, printed = Times([]), "1.50s call     a.py::t[x y]\n0.25s setup    a.py::t[x y]\ntest u ... ok <2.000s>\n"
        times.record(Result(Job("sdk/1", ["pytest", "a.py::t[x y]"], Kind.PATIENT), None, 0, 9, printed))
        times.record(Result(job("unit/core"), None, 0, 3, printed))
        times.record(Result(job("e2e/failed"), "exit code 1", 0, 1))
        self.assertEqual(times.seconds, {"sdk/a.py::t[x y]": 1.75, "unit/core": 3})


class Sources(unittest.TestCase):
    def test_a_test_is_timed_if_it_or_a_function_that_it_calls_reads_a_clock(self):
        rust = "async fn wait() {\n    began.elapsed();\n}\nasync fn a() {\n    wait();\n}\nfn b() {\n    b();\n}\n"
        python = "def wait():\n    time.monotonic()\n\ndef a():\n    wait()\n\ndef b():\n    b()\n"
        for source in rust, python:
            self.assertEqual([reads_a_clock(name, source) for name in ("a", "b", "absent")], [True, False, False])

    def test_a_short_deadline_counts_as_a_clock(self):
        deadlines = {"deadline=2.5": True, "deadline_ms=600": True, "deadline=30": False, "deadline_ms=20_000": False}
        for deadline, is_timed in deadlines.items():
            self.assertEqual(reads_a_clock("a", f"def a():\n    call({deadline})\n"), is_timed, deadline)

    def test_a_clock_is_found_in_a_fixture_a_class_or_another_file_of_tests(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (folder / "test_other.py").write_text("class Watch:\n    def read(self):\n        time.monotonic()\n")
        (folder / "test_one.py").write_text(
            "from test_other import Watch\n\ndef watch():\n    return Watch()\n\ndef a(watch):\n    pass\n"
        )
        self.assertTrue(reads_a_clock("a", with_imported_tests(folder / "test_one.py")))
