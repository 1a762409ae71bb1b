"""What is printed: each job as it ends, the output of those that failed, a timeline, and a list of the failures."""

import re
from collections import defaultdict

from . import times
from .running import Result

# The build's phases, and any notice of a test that could not run.
NOTICE = re.compile(r"^built |NOT RUN")
# The lines in which the test runners, the lints and the outside check name what failed.
FAILURE = re.compile(
    r"^test .* FAILED( <.*>)?$|^(FAILED|FAIL:|ERROR:?|error(\[\w+\])?:|checks that failed:) |did not end as it should$"
)
# The lines that say why: the outside check's, the lab's, an exception, a panic with its message, and a case's verdict.
REASON = re.compile(
    r"^(?:breach:|conditions:|[ |]*[\w.]*Error:) .*|^.*(?:NOT MET|BROKEN).*|^thread .* panicked at .*\n.*"
    r"|^\w+ \(\d+ s\): [A-Z].*",
    re.MULTILINE,
)
# The closing lines of a Rust test program, pytest and unittest.
CLOSING = re.compile(r"^test result: .*|^=+ \d+ \w+.* in [\d.]+s.*|^Ran \d+ tests? .*\n\nOK", re.MULTILINE)
PASSED_TEST = re.compile(r"^test .* \.\.\. ok( <.*>)?$")
# A build server may keep nothing but what is printed, so this is generous.
MOST_LINES_SHOWN, MOST_OUTPUTS_SHOWN = 1500, 20
# Or it may keep only the end, so the list of failures has about this many lines, however many jobs failed.
LINES_LISTED, LONGEST_LINE = 20, 400
# Thousands of unit tests take less, and are only counted.
LEAST_TIME_SHOWN_S = 0.05
LATEST_JOBS_SHOWN = 3


def duration(seconds: float) -> str:
    return f"{int(seconds) // 60}:{int(seconds) % 60:02}"


def span(began_s: float, ended_s: float) -> str:
    return f"{duration(began_s):>5} to {duration(ended_s):>5}"


def ended_s(result: Result) -> float:
    return result.began_s + result.seconds


def progress(result: Result) -> str:
    verdict = f"FAILED ({result.failure})" if result.failure else "passed"
    lines = [f"[{span(result.began_s, ended_s(result))}] {result.job.name}: {verdict} in {result.seconds:.1f} s"]
    tests = times.of_tests_in(result)
    slow = {test: seconds for test, seconds in tests.items() if seconds >= LEAST_TIME_SHOWN_S}
    lines += [f"{seconds:8.2f} s {test:.{LONGEST_LINE}}" for test, seconds in slow.items()]
    if len(tests) > len(slow):
        lines.append(f"    {len(tests) - len(slow)} tests took under {LEAST_TIME_SHOWN_S} s each")
    return "\n".join([*lines, *filter(NOTICE.search, result.output.splitlines())])


def total(results: list[Result]) -> str:
    """How many tests passed and failed. A job with no count of its own is one, but a build that passed is none."""
    passed = failed = 0
    for result in results:
        closing = "\n".join(CLOSING.findall(result.output))
        passed += sum(int(it) for it in re.findall(r"(\d+) (?:passed|tests? in)", closing))
        if result.failure:
            failed += sum(int(it) for it in re.findall(r"(\d+) (?:failed|error)", closing)) or 1
        elif not closing and not result.job.is_awaited:
            passed += 1
    return f"{passed} passed, {failed} failed"


def timeline(results: list[Result]) -> str:
    """Each stage's span, the cores that it held, and the jobs that ended it."""
    stages = defaultdict(list)
    for result in sorted(results, key=lambda result: result.began_s):
        stages[result.job.stage, result.job.kind].append(result)
    lines = [f"{'stage':19}{'kind':9}{'when':>14}{'jobs':>6}{'core-minutes':>14}  the last to end"]
    for (stage, kind), ran in stages.items():
        held = sum(result.seconds * result.job.cores for result in ran) / 60
        latest = sorted(ran, key=ended_s, reverse=True)[:LATEST_JOBS_SHOWN]
        when = span(ran[0].began_s, ended_s(latest[0]))
        names = ", ".join(f"{it.job.name.partition('/')[2]:.40} ({it.seconds:.0f} s)" for it in latest)
        lines.append(
            f"{stage:19}{kind.name.lower():9}{when}{len(ran):6}{held:14.0f}  {names * (len(ran) > 1)}".rstrip()
        )
    return "\n".join(lines)


def output(result: Result) -> str:
    lines = [line for line in result.output.splitlines() if not PASSED_TEST.search(line)]
    return "\n".join([f"\n===== The output of {result.job.name} =====", *lines[-MOST_LINES_SHOWN:]])


def failures(result: Result, among: int = 1) -> str:
    lines, room = result.output.splitlines(), max(LINES_LISTED // among - 1, 2)
    names = list(dict.fromkeys(filter(FAILURE.search, lines)))
    reasons = list(dict.fromkeys(" ".join(reason.split()) for reason in REASON.findall("\n".join(lines))))
    listed = (names[: max(room - len(reasons), room // 2)] + reasons)[:room]
    heading = f"FAILED {result.job.name} ({result.failure})" + (f"; its log is {result.log}" if result.log else "")
    return "\n    ".join([heading, *(line[:LONGEST_LINE] for line in listed)])
