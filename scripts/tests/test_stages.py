import os
import tempfile
import time
import unittest
from pathlib import Path

from scripts.stages import lanes, report
from scripts.stages.jobs import Job, deal

CORE = min(os.sched_getaffinity(0))


class Stages(unittest.TestCase):
    def run_jobs(self, scripts, lane_count=1, limit_s=60):
        self.logs = Path(self.enterContext(tempfile.TemporaryDirectory()))
        jobs = [Job(name, ["env", "-C", str(self.logs), "sh", "-c", script]) for name, script in scripts.items()]
        return {result.job.name: result for result in lanes.run(jobs, [[CORE]] * lane_count, self.logs, limit_s)}

    def test_lanes_share_no_core_and_leave_none_out(self):
        for count, sizes in [(1, [1]), (15, [15]), (16, [8, 8]), (20, [10, 10]), (32, [8, 8, 8, 8])]:
            cores = list(range(3, 3 + count))
            divided = lanes.divide(cores)
            self.assertEqual([len(lane) for lane in divided], sizes)
            self.assertEqual([core for lane in divided for core in lane], cores)

    def test_each_test_is_dealt_once_and_no_part_is_empty(self):
        self.assertEqual(deal(list("abcde"), 2), [list("ace"), list("bd")])
        # An empty part would name no test, and so run them all.
        self.assertEqual(deal(list("ab"), 4), [["a"], ["b"]])
        self.assertRaises(ValueError, deal, [], 4)

    def test_a_job_sees_only_its_lane(self):
        result = self.run_jobs({"job": "grep Cpus_allowed_list /proc/self/status"})["job"]
        self.assertEqual(result.log.read_text().split(), ["Cpus_allowed_list:", str(CORE)])

    def test_jobs_on_two_lanes_overlap(self):
        meet = "touch {}; until [ -e {} ]; do sleep 0.05; done"
        results = self.run_jobs({"a": meet.format("a", "b"), "b": meet.format("b", "a")}, lane_count=2)
        self.assertEqual([result.failure for result in results.values()], [None, None])

    def test_a_failure_is_named_and_later_jobs_still_run(self):
        script = "echo 'test good ... ok'; echo 'test bad ... FAILED'; echo why >&2; exit 101"
        results = self.run_jobs({"first": script, "killed": "kill -9 $$", "last": "true"})
        self.assertEqual([result.failure for result in results.values()], ["exit code 101", "exit code -9", None])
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
        self.assertEqual(report.progress(result, 0).splitlines()[1:], ["*** NOT RUN: split *** no root"])

    def test_a_job_that_hangs_fails_and_its_children_end(self):
        result = self.run_jobs({"job": "sleep 600 & echo $!; wait"}, limit_s=3)["job"]
        self.assertEqual(result.failure, "still running after 3 s")
        # A zombie has no command line.
        command_line = Path(f"/proc/{int(result.log.read_text())}/cmdline")
        deadline = time.monotonic() + 30
        while os.system(f"grep -qs sleep {command_line}") == 0:
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.05)
