"""Builds what the chosen stages need, and runs them side by side, each on cores of its own."""

import argparse
import signal
import subprocess
import sys
import time

from . import lanes, report
from .jobs import GROUPS, STAGES, TARGET, Job, preparations

LOGS = TARGET / "test-logs"
# Several times what the longest job takes on a full lane, so this only ends one that hangs.
LIMIT_S = 30 * 60
# One lane does all the work of a stage, perhaps on two cores.
ONE_LANE_LIMIT_S = 4 * 60 * 60


def chosen_stages() -> list[str]:
    choices = [f"  {name:14}{stage.about}" for name, stage in STAGES.items()]
    choices += [
        f"  {'quick':14}{', '.join(GROUPS['quick'])}",
        f"  {'tests':14}all but lint and deny; the default",
        f"  {'all':14}what CI runs",
    ]
    parser = argparse.ArgumentParser(
        prog="scripts/test",
        description=__doc__,
        epilog="\n".join(["stages:", *choices, "\nFor one Rust test, run `cargo test --workspace NAME`."]),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("names", nargs="*", metavar="STAGE", default=["tests"])
    wanted = {stage for name in parser.parse_args().names for stage in GROUPS.get(name, [name])}
    if unknown := wanted - STAGES.keys():
        parser.error(f"no such stage: {', '.join(sorted(unknown))}; --help lists them")
    return [name for name in STAGES if name in wanted]


def main() -> int:
    stages = chosen_stages()
    began = time.monotonic()
    cores = lanes.usable_cores()
    pinned = lanes.divide(cores)
    LOGS.mkdir(parents=True, exist_ok=True)
    # As exceptions, so that the jobs are stopped too.
    for number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
        signal.signal(number, lambda number, _frame: sys.exit(128 + number))

    def run(jobs: list[Job], on: list[list[int]]) -> list[lanes.Result]:
        if jobs:
            print(f"Running {', '.join(job.name for job in jobs)}", flush=True)
        failed = []
        for result in lanes.run(jobs, on, LOGS, LIMIT_S if len(pinned) > 1 else ONE_LANE_LIMIT_S):
            print(report.progress(result, time.monotonic() - began), flush=True)
            if result.failure:
                failed.append(result)
        return failed

    print(f"{len(cores)} cores in {len(pinned)} lane(s). The logs are in {LOGS}.")
    # These read no clock, so each may use every core.
    failed = run(preparations(stages), [cores] * len(pinned))
    if all(result.job.name in ("clippy", "install-deny") for result in failed):
        # The kernel would write the build out half a minute later, ahead of the clusters' syncs.
        subprocess.run(["sync", "--file-system", TARGET], check=True)
        jobs = [job for name in stages for job in STAGES[name].jobs(len(pinned))]
        failed += run([job for job in jobs if not job.alone], pinned)
        failed += run([job for job in jobs if job.alone], [cores])

    for result in failed:
        print(report.output(result))
    print(f"\n{len(failed)} job(s) failed" if failed else "\nEverything passed", end=" ")
    print(f"in {report.duration(time.monotonic() - began)}.")
    for result in failed:
        print(report.failures(result, len(failed)))
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
