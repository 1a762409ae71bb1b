"""What is printed: a line for each job as it ends, then the output of those that failed, then a list of them."""

import re

from .lanes import Result

# The closing lines of cargo, pytest, unittest and regressions/run, and any notice of a test that could not run.
SUMMARY = re.compile(r"^test result: (?!ok\. 0 passed)|^=+ .*\d+ (passed|failed)|^Ran \d+ tests|^\d+ cases in|NOT RUN")
# The lines in which those, the lints and the outside check name what failed.
FAILURE = re.compile(
    r"^test .* FAILED$|^(FAILED|FAIL:|ERROR:?|error(\[\w+\])?:|checks that failed:) |did not end as it should$"
)
# The lines that say why: the outside check's, the lab's, an exception, and a panic with its message.
REASON = re.compile(
    r"^(?:breach:|conditions:|[ |]*[\w.]*Error:) .*|^.*(?:NOT MET|BROKEN).*|^thread .* panicked at .*\n.*", re.MULTILINE
)
PASSED_TEST = re.compile(r"^test .* \.\.\. ok$")
# A build server may keep nothing but what is printed, so this is generous.
MOST_LINES_SHOWN = 1500
# Or it may keep only the end, so the list of failures has about this many lines, however many jobs failed.
LINES_LISTED, LONGEST_LINE = 20, 400


def duration(seconds: float) -> str:
    return f"{int(seconds) // 60}:{int(seconds) % 60:02}"


def lines_of(result: Result) -> list[str]:
    return result.log.read_text(errors="replace").splitlines()


def progress(result: Result, elapsed_s: float) -> str:
    verdict = f"FAILED ({result.failure})" if result.failure else "passed"
    heading = f"[{duration(elapsed_s)}] {result.job.name}: {verdict} in {duration(result.seconds)}"
    return "\n".join([heading, *filter(SUMMARY.search, lines_of(result))])


def output(result: Result) -> str:
    lines = [line for line in lines_of(result) if not PASSED_TEST.search(line)]
    return "\n".join([f"\n===== The output of {result.job.name} =====", *lines[-MOST_LINES_SHOWN:]])


def failures(result: Result, among: int = 1) -> str:
    lines, room = lines_of(result), max(LINES_LISTED // among - 1, 2)
    names = list(dict.fromkeys(filter(FAILURE.search, lines)))
    reasons = list(dict.fromkeys(" ".join(reason.split()) for reason in REASON.findall("\n".join(lines))))
    listed = (names[: max(room - len(reasons), room // 2)] + reasons)[:room]
    heading = f"FAILED {result.job.name} ({result.failure}); its log is {result.log}"
    return "\n    ".join([heading, *(line[:LONGEST_LINE] for line in listed)])
