"""Runs cases side by side, longest first, each on cores of its own, and judges each by its mark."""

import argparse
import importlib
import inspect
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

from . import marks, sandbox

# Far more than any case takes. Each has deadlines of its own, so this only ends one that hangs.
TIME_LIMIT_S = 300
# A pause of the machine could fail a case that reads a clock, itself or through the rig's load, that allows under 10 s,
# that counts on a leader or a lease, or that gives a job under 10 s.
TIMED = re.compile(
    r"\bnow\(\)|monotonic|\.time\(\)|Writers|steady|within\(\s*\d(\.\d+)?,|\bepoch\b|election|leader|(?<![a-z])lease"
    r"|timeout_ms\W+\d{1,4}\b|timeout=0\."
)


def load(name):
    return importlib.import_module(f"regressions.cases.{name}")


def source_of(module):
    """With that of the cases that it borrows from."""
    borrowed = {inspect.getmodule(value) for value in vars(module).values()} - {module, None}
    cases = (other for other in borrowed if other.__name__.startswith("regressions.cases."))
    return "".join([inspect.getsource(module), *map(source_of, cases)])


def describe(name):
    case = load(name)
    source = source_of(case)
    is_timed = bool(TIMED.search(source))
    return {"name": name, "cores": case.CORES, "seconds": case.SECONDS, "is_timed": is_timed, "source": source}


def judge(code, last_line, mark):
    """Whether a case ended as it should, and a word for how it ended."""
    if code == sandbox.HELD:
        return (False, "FIXED? Remove its mark and its known issue") if mark else (True, "passed")
    if code != sandbox.BROKEN:
        return False, "NO RESULT"
    if not mark:
        return False, "FAILED"
    return (True, "failed as expected") if re.search(mark, last_line) else (False, "FAILED IN ANOTHER WAY")


def run_case(name, cores, mark, is_verbose):
    began = time.monotonic()
    with tempfile.TemporaryDirectory(prefix="gavel-regression-") as scratch, tempfile.TemporaryFile("w+") as output:
        pinned = ["taskset", "-c", ",".join(map(str, cores))]
        command = [*pinned, *sandbox.UNSHARE, sys.executable, "-um", "regressions.sandbox", name, scratch]
        try:
            code = subprocess.call(
                command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, timeout=TIME_LIMIT_S
            )
        except subprocess.TimeoutExpired:
            code = None
        output.seek(0)
        *details, last_line = output.read().splitlines() or [""]
    if code is None:
        details, last_line = [*details, last_line], f"still running after {TIME_LIMIT_S} s"

    is_right, word = judge(code, last_line, mark)
    lines = [f"{name} ({time.monotonic() - began:.0f} s): {word}" + (f": {last_line}" if last_line else "")]
    if is_verbose or not is_right:
        lines += [f"    {line}" for line in details]
    print("\n".join(lines) + "\n", end="", flush=True)
    return is_right


def run_all(names, is_verbose):
    """Returns the names of those that did not end as they should."""
    free, marked = sorted(os.sched_getaffinity(0)), marks.read()
    needs = {name: min(load(name).CORES, len(free)) for name in names}
    waiting = sorted(names, key=lambda name: -load(name).SECONDS)
    running, wrong = {}, []
    with ThreadPoolExecutor(len(free)) as pool:
        while waiting or running:
            while name := next((name for name in waiting if needs[name] <= len(free)), None):
                waiting.remove(name)
                cores, free = free[: needs[name]], free[needs[name] :]
                running[pool.submit(run_case, name, cores, marked.get(name), is_verbose)] = name, cores
            for done in wait(running, return_when=FIRST_COMPLETED).done:
                name, cores = running.pop(done)
                free = sorted(free + cores)
                if not done.result():
                    wrong.append(name)
    return wrong


def main():
    parser = argparse.ArgumentParser(prog="regressions/run", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="CASE", help="files in cases/, without .py; by default all")
    parser.add_argument("--check", action="store_true", help="only compare the marks with the known issues and limits")
    parser.add_argument("--list", action="store_true", help="only describe the cases, in JSON, for scripts/test")
    parser.add_argument("--repeat", type=int, default=1, metavar="N", help="run each N times; every run must be right")
    parser.add_argument("--verbose", action="store_true", help="show all that each case prints")
    options = parser.parse_args()
    if unknown := set(options.names) - set(marks.CASES):
        parser.error(f"no such case: {', '.join(sorted(unknown))}")

    if options.list:
        print(json.dumps([describe(name) for name in options.names or marks.CASES]))
        return False

    problems = [] if options.names else list(marks.disagreements())
    if options.check:
        names = []
    elif not os.access(os.environ["GAVEL"], os.X_OK):
        parser.error(f"there is no {os.environ['GAVEL']}: run `cargo build`, or set GAVEL")
    elif os.environ.get("GAVEL_TEST_ALL_FAULTS") != "1" and subprocess.call([*sandbox.UNSHARE, "true"]):
        print("NOT RUN: the cases need root, or user namespaces")
        names = []
    else:
        names = (options.names or marks.CASES) * options.repeat

    began = time.monotonic()
    problems += [f"{name} did not end as it should" for name in run_all(names, options.verbose)]
    print(*problems, f"{len(names)} cases in {time.monotonic() - began:.0f} s; {len(problems)} problems", sep="\n")
    return bool(problems)


if __name__ == "__main__":
    sys.exit(main())
