import os
import tempfile
import time
import unittest
from pathlib import Path

from scripts.stages import report, running
from scripts.stages.jobs import Job, Kind, Pin
from scripts.stages.running import Part

CORE = min(os.sched_getaffinity(0))


class Stages(unittest.TestCase):
    def setUp(self):
        self.logs = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def job(self, name, script, kind=Kind.PATIENT, **rest):
        return Job(name, ["sh", "-c", script], kind, folder=self.logs, **rest)

    def run_parts(self, parts, limit_s=60):
        results = running.run(parts, sorted(os.sched_getaffinity(0)), self.logs, self.logs, limit_s)
        return {result.job.name: result for result in results}

    def run_all(self, *jobs, limit_s=60):
        return self.run_parts([Part("all", frozenset(), lambda: list(jobs))], limit_s)

    def run_jobs(self, scripts, limit_s=60):
        return self.run_all(*(self.job(name, script) for name, script in scripts.items()), limit_s=limit_s)

    def test_a_job_sees_only_its_cores(self):
        job = self.job("job", "grep Cpus_allowed_list /proc/self/status", cores=1, pin=Pin.OWN)
        self.assertEqual(self.run_all(job)["job"].output.split(), ["Cpus_allowed_list:", str(CORE)])

    def test_an_idle_job_gives_way_and_stays_in_the_session(self):
        output = self.run_all(self.job("job", "chrt -p $$; cut -d' ' -f6 /proc/$$/stat", Kind.IDLE))["job"].output
        self.assertIn("SCHED_IDLE", output)
        self.assertEqual(int(output.split()[-1]), os.getsid(0))

    def test_a_job_starts_at_a_milestone_of_one_that_is_still_running(self):
        build = self.job("build", "echo built part after 1 s; until [ -e used ]; do sleep 0.05; done", Kind.PREPARES)
        user = Part("user", frozenset({"build:part"}), lambda: [self.job("user", "touch used", Kind.IDLE)])
        results = self.run_parts([user, Part("build", frozenset(), lambda: [build])])
        self.assertEqual({name: result.failure for name, result in results.items()}, {"build": None, "user": None})

    def test_what_could_not_be_built_or_listed_fails_and_the_rest_runs(self):
        def unlistable():
            raise ValueError("a syntax error")

        first = [self.job("build", "false", Kind.PREPARES), self.job("other", "true", Kind.TIMED)]
        parts = [
            Part("later", frozenset({"copy"}), list),
            Part("copy", frozenset({"build:part"}), list),
            Part("first", frozenset(), lambda: first),
            Part("broken", frozenset(), unlistable),
        ]
        failures = {
            "build": "exit code 1",
            "copy": "not run, for want of build",
            "later": "not run, for want of copy",
            "broken": "its tests could not be listed: a syntax error",
            "other": None,
        }
        results = self.run_parts(parts)
        self.assertEqual({name: result.failure for name, result in results.items()}, failures)
        self.assertEqual(len(report.timeline(list(results.values())).splitlines()), 1 + len(failures))

    def test_a_job_that_ran_no_test_fails(self):
        job = self.job("job", "echo 'test result: ok. 0 passed'", proof="ok. 1 passed")
        self.assertEqual(self.run_all(job)["job"].failure, "it did not print 'ok. 1 passed'")

    def test_the_last_line_counts_every_runners_tests_and_any_failed_job(self):
        scripts = {
            "rust": "echo 'test result: FAILED. 100 passed; 2 failed; 1 ignored'; exit 101",
            "pytest": "echo '=== 1 failed, 20 passed, 3 skipped in 1.50s ==='; exit 1",
            "unittest": "printf 'Ran 4 tests in 0.1s\\n\\nOK\\n'",
            "failed-unittest": "printf 'Ran 9 tests in 0.1s\\n\\nFAILED (errors=1)\\n'; exit 1",
            "lint": "true",
            "crash": "echo 'test result: ok. 0 passed; 0 failed'; kill -9 $$",
        }
        self.assertEqual(report.total(list(self.run_jobs(scripts).values())), "125 passed, 5 failed")

    def test_only_a_failure_leaves_its_files_in_memory(self):
        self.run_all(*(self.job(end, f"touch $TMPDIR/{end}; {end}", in_memory=True) for end in ("true", "false")))
        self.assertEqual([path.name for path in self.logs.glob("gavel-*/*")], ["false"])

    def test_a_failure_is_named_and_later_jobs_still_run(self):
        script = "echo 'test good ... ok'; echo 'test bad ... FAILED'; echo why >&2; exit 101"
        results = self.run_jobs({"first": script, "killed": "kill -9 $$", "last": "true"})
        self.assertEqual(
            [results[name].failure for name in ("first", "killed", "last")], ["exit code 101", "exit code -9", None]
        )
        self.assertEqual(report.failures(results["first"]).splitlines()[1:], ["    test bad ... FAILED"])
        self.assertEqual(report.output(results["first"]).splitlines()[2:], ["test bad ... FAILED", "why"])

    def test_the_last_lines_say_why_each_job_failed(self):
        scripts = {
            "rust": "seq -f 'test t%g ... FAILED' 50; echo 'thread t1 panicked at a.rs:1:'; echo why; exit 101",
            "promises": "echo 'checks that failed: some'; seq -f 'breach: number %g' 50; exit 2",
        }
        results = self.run_jobs(scripts).values()
        lines = [line.strip() for result in results for line in report.failures(result, len(results)).splitlines()]
        self.assertLessEqual(len(lines), report.LINES_LISTED)
        self.assertLessEqual({"test t1 ... FAILED", "thread t1 panicked at a.rs:1: why", "breach: number 1"}, {*lines})

    def test_a_test_that_did_not_run_is_shown_though_its_job_passed(self):
        result = self.run_jobs({"job": "echo noise; echo '*** NOT RUN: split *** no root'"})["job"]
        self.assertEqual(report.progress(result).splitlines()[1:], ["*** NOT RUN: split *** no root"])

    def test_a_job_that_hangs_fails_and_its_children_end(self):
        result = self.run_jobs({"job": "sleep 600 & echo $!; wait"}, limit_s=3)["job"]
        self.assertEqual(result.failure, "still running after 3 s")
        # A zombie has no command line.
        command_line = Path(f"/proc/{int(result.log.read_text())}/cmdline")
        deadline = time.monotonic() + 30
        while os.system(f"grep -qs sleep {command_line}") == 0:
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.05)
