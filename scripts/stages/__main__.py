"""Builds what the chosen stages need, and runs their tests side by side."""

import argparse
import re
import shutil
import signal
import sys
import time

from . import report, running
from .jobs import LOGS
from .load import Load
from .plan import GROUPS, STAGES, plan
from .schedule import divide
from .times import Times

# Several times what the longest job takes, so this only ends one that hangs.
LIMIT_S = 30 * 60
# All the builds and idle jobs may be sharing two cores.
ONE_LANE_LIMIT_S = 4 * 60 * 60


def pattern(text: str) -> re.Pattern[str]:
    try:
        return re.compile(text)
    except re.error as error:
        raise argparse.ArgumentTypeError(str(error)) from None


def choices() -> tuple[list[str], re.Pattern[str]]:
    listed = [f"  {name:14}{stage.about}" for name, stage in STAGES.items()]
    listed += [
        f"  {'quick':14}{', '.join(GROUPS['quick'])}",
        f"  {'tests':14}all but lint and deny; the default",
        f"  {'all':14}what CI runs",
    ]
    parser = argparse.ArgumentParser(
        prog="scripts/test",
        description=__doc__,
        epilog="\n".join(["stages:", *listed]),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("names", nargs="*", metavar="STAGE", default=["tests"])
    parser.add_argument("--only", type=pattern, default="", metavar="REGEX", help="only jobs whose names match")
    options = parser.parse_args()
    wanted = {stage for name in options.names for stage in GROUPS.get(name, [name])}
    if unknown := wanted - STAGES.keys():
        parser.error(f"no such stage: {', '.join(sorted(unknown))}; --help lists them")
    return [name for name in STAGES if name in wanted], options.only


def main() -> int:
    stages, only = choices()
    began, cores, memory = time.monotonic(), running.usable_cores(), running.usable_memory()
    lanes = len(divide(cores))
    shutil.rmtree(LOGS, ignore_errors=True)
    LOGS.mkdir(parents=True)
    # As exceptions, so that the jobs are stopped too.
    for number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
        signal.signal(number, lambda number, _frame: sys.exit(128 + number))

    print(f"{len(cores)} cores in {lanes} lane(s). The logs are in {LOGS}.", flush=True)
    if not memory:
        print(f"{running.MEMORY} is small or cannot hold programs, so every cluster uses the disk.")
    parts, load, results = plan(stages, Times(), only), Load(cores), []
    for result in running.run(parts, cores, LOGS, memory, LIMIT_S if lanes > 1 else ONE_LANE_LIMIT_S):
        print(report.progress(result), flush=True)
        results.append(result)

    # A whole run forgets the tests that are gone.
    times = Times([]) if stages == GROUPS["all"] and not only.pattern else Times()
    for result in results:
        times.record(result)
    times.save()

    failed = [result for result in results if result.failure]
    for result in failed[: report.MOST_OUTPUTS_SHOWN]:
        print(report.output(result))
    print(f"\n{report.timeline(results)}\n\n{load.table()}")
    if only.pattern and not any(result.job.stage in stages for result in results):
        print(f"\nNo job's name matches {only.pattern}")
        return 1
    print(f"\n{len(failed)} of {len(results)} jobs failed" if failed else "\nEverything passed", end=" ")
    print(f"in {report.duration(time.monotonic() - began)}.")
    for result in failed:
        print(report.failures(result, len(failed)))
    print(report.total(results))
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
