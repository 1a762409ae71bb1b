"""The stages, and the jobs that each is made of. A job is one command, which has a lane of cores to itself."""

import json
import os
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TARGET = ROOT / os.environ.get("CARGO_TARGET_DIR", "target")
GAVEL = TARGET / "debug/gavel"
# Always the whole workspace. Naming one package would change its dependencies' features, and so rebuild `gavel`
# while other jobs are running it.
CARGO_TEST = ["cargo", "test", "--workspace", "--locked", "--no-fail-fast"]
# The Rust test targets that a stage names. Any other, such as a new one, runs in `integration`.
NAMED_TARGETS = {"seeds", "scenarios", "planted_bugs", "e2e", "cluster"}
# Tests whose limits are so tight that another lane's writes to the disk could break them: those that use `Lab::alone`.
ALONE = ["faults::orphan_suffix_with_its_whole_burst", "faults::retry_storm"]
INSTALL = "source sdk/tools.sh; exec pytest deploy/tests -m 'not release'"
# One after the other, since they share a virtual environment.
EXAMPLES = "examples/tallowbrook/run; examples/outbox/run"
PLANTED, EVERY_BUG = [*CARGO_TEST, "--test=planted_bugs", "--"], "every_planted_bug_is_caught"


@dataclass(frozen=True)
class Job:
    name: str
    command: list[str]
    # It runs after the rest, with the whole machine.
    alone: bool = False


@dataclass(frozen=True)
class Stage:
    about: str
    # Called after the build, with the number of lanes.
    jobs: Callable[[int], list[Job]]


def output_of(command: list[str]) -> str:
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def unit(_lanes: int) -> list[Job]:
    return [
        Job("unit", [*CARGO_TEST, "--lib", "--bins"]),
        Job("unit-docs", [*CARGO_TEST, "--doc"]),
        Job("unit-promises", ["python3", "-m", "unittest", "discover", "--quiet", "-s", "promises", "-t", "."]),
        Job("unit-scripts", ["python3", "-m", "unittest", "discover", "--quiet", "-s", "scripts/tests", "-t", "."]),
    ]


def integration(_lanes: int) -> list[Job]:
    packages = json.loads(output_of(["cargo", "metadata", "--no-deps", "--format-version=1"]))["packages"]
    targets = {target["name"] for package in packages for target in package["targets"] if "test" in target["kind"]}
    return [Job("integration", [*CARGO_TEST, *(f"--test={target}" for target in sorted(targets - NAMED_TARGETS))])]


def deal(tests: list[str], lanes: int) -> list[list[str]]:
    """Deals tests out like cards, since neighbours in the list take about as long as each other."""
    if not tests:
        raise ValueError("there are no tests to deal out")
    return [tests[first::lanes] for first in range(min(lanes, len(tests)))]


def in_parts(name: str, target: str) -> Callable[[int], list[Job]]:
    """One job for each lane, for a Rust test target that is too long for one."""

    def jobs(lanes: int) -> list[Job]:
        command = [*CARGO_TEST, f"--test={target}"]
        listed = output_of([*command, "--quiet", "--", "--list"]).splitlines()
        tests = [line.removesuffix(": test") for line in listed if line.endswith(": test")]
        exactly = [*command, "--", "--exact"]
        parts = deal([test for test in tests if test not in ALONE], lanes)
        dealt = [Job(f"{name}-{n}", [*exactly, *part]) for n, part in enumerate(parts, 1)]
        alone = [test for test in tests if test in ALONE]
        return [*dealt, Job(f"{name}-alone", [*exactly, *alone], alone=True)] if alone else dealt

    return jobs


def simulator(lanes: int) -> list[Job]:
    return in_parts("seeds", "seeds")(lanes) + in_parts("scenarios", "scenarios")(lanes)


def planted_bugs(lanes: int) -> list[Job]:
    parts = [
        Job(f"planted-bugs-{n}", ["env", f"PLANTED_PART={n}/{lanes}", *PLANTED, EVERY_BUG]) for n in range(1, lanes + 1)
    ]
    return [*parts, Job("planted-bugs-control", [*PLANTED, "--skip", EVERY_BUG])]


def promises(_lanes: int) -> list[Job]:
    if os.geteuid() != 0:
        return [Job("promises", ["echo", "NOT RUN: the outside check needs root"])]
    # Its nine machines hold every write in an outage to 2 s, which another lane's writes to the disk could break.
    command = ["promises/run", "--only", "restore", "--through", "standalone", "--gavel", str(GAVEL)]
    return [Job("promises", command, alone=True)]


def upgrades(_lanes: int) -> list[Job]:
    return [
        Job("upgrade-from-release", ["scripts/rolling-upgrade", "--from-release", "--small"]),
        Job("upgrade", ["scripts/rolling-upgrade", "--small"]),
    ]


def single(name: str, *command: str) -> Callable[[int], list[Job]]:
    return lambda _lanes: [Job(name, list(command))]


# Jobs start in this order. Those that compile or write much come first, so that they are over before most clusters
# start; then the long ones, so that short ones fill the gaps at the end.
STAGES = {
    "planted-bugs": Stage("the simulator must catch each bug that is planted for it", planted_bugs),
    "simulator": Stage("the simulator's seeds and scenarios", simulator),
    "lint": Stage("formatting, lints and types, in every language", single("lint", "scripts/lint")),
    "deny": Stage("dependencies' licences, bans and sources", single("deny", "scripts/deny")),
    "fixtures": Stage("what released versions stored, and their SDKs", single("fixtures", "fixtures/run")),
    "unit": Stage("unit tests", unit),
    "integration": Stage("every other Rust test, such as storage's", integration),
    "sdk": Stage("the SDKs' tests and the conformance suite", single("sdk", "sdk/test")),
    "install": Stage("installing the SDKs from git", single("install", "bash", "-ec", INSTALL)),
    "e2e": Stage("end-to-end tests of the gavel binary", in_parts("e2e", "e2e")),
    "lab": Stage("fault workloads on real clusters", in_parts("lab", "cluster")),
    "upgrade": Stage("rolling upgrades under load, from the last release and to the next", upgrades),
    "regressions": Stage("reproductions of bugs", single("regressions", "regressions/run")),
    "promises": Stage("one scenario of the outside check", promises),
    "example": Stage("the programs in examples/", single("example", "env", f"GAVEL={GAVEL}", "sh", "-ec", EXAMPLES)),
}
GROUPS = {
    "quick": ["lint", "unit", "simulator"],
    "tests": [name for name in STAGES if name not in ("lint", "deny")],
    "all": list(STAGES),
}


def preparations(stages: list[str]) -> list[Job]:
    """What is built or installed first, or jobs would race to do it, and a compiler's writes would slow syncs."""
    jobs = []
    if "planted-bugs" in stages:
        jobs.append(Job("build-planted-bugs", [*PLANTED, "every_bug_compiles"]))
    if set(stages) - {"lint", "deny"}:
        jobs.append(Job("build", ["cargo", "build", "--workspace", "--locked", "--bins", "--tests"]))
    if {"fixtures", "upgrade"} & set(stages):
        jobs.append(Job("build-next-release", ["python3", "fixtures/next_release.py"]))
    if {"upgrade", "regressions"} & set(stages):
        jobs.append(Job("build-last-release", ["fixtures/build-release"]))
    if "lint" in stages:
        # A folder of its own, since cargo locks one for as long as it builds there.
        clippy = ["cargo", "clippy", "--workspace", "--all-targets", "--locked", f"--target-dir={TARGET / 'clippy'}"]
        jobs.append(Job("clippy", [*clippy, "--", "-D", "warnings"]))
    if {"lint", "fixtures", "sdk", "install", "regressions"} & set(stages):
        jobs.append(Job("install-sdk-tools", ["bash", "-euo", "pipefail", "sdk/tools.sh"]))
    if "deny" in stages:
        jobs.append(Job("install-deny", ["scripts/deny", "--install"]))
    return jobs
