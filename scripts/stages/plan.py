"""The stages, the jobs that each is made of, and what must be built for them."""

import json
import os
import re
import subprocess
import sys
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

from . import build
from .jobs import ROOT, TARGET, Job, Kind, Pin
from .running import Part
from .sources import RELEASES, code_of, reads_a_clock, releases_named_in
from .times import Times

GAVEL = str(TARGET / "debug/gavel")
# The Rust test targets that a stage names. Any other, such as a new one, runs in `integration`.
NAMED_TARGETS = {"seeds", "scenarios", "planted_bugs", "e2e", "cluster"}
# The packages whose tests are about files, and so keep a real disk.
ON_DISK = {"archive", "folders", "storage", "tables"}
# Likewise, these packages and end-to-end modules. They wait for their syncs, so no compiler may be writing beside them.
ON_A_QUIET_DISK = {"server", "shards"}
E2E_ON_A_QUIET_DISK = ("archive::", "backups::", "disks::", "plumbing::", "postgres::durability::", "shelf::")
LAST = {"faults::orphan_suffix_with_its_whole_burst", "faults::retry_storm", "gateways::an_outage_causes_no_reconnects"}
LONG_SWEEPS = {
    "random_faults_break_no_promise",
    "changing_the_group_meanwhile_breaks_none",
    "restoring_a_backup_breaks_none",
}
INCIDENTS = ["fences", "cancellation_in_doubt", "aborts_race_votes", "batches_across_failovers"]
# Starting pytest and a cluster takes a few seconds, so tests are dealt into shares of about this long.
SHARE_S = 40
LISTING_LIMIT_S = 10 * 60
# By the time that this crate is built, so are the dependencies that other builds share.
DEPENDENCIES = "build:gavel_core"
BUILT = frozenset({"build", "packages"})
WITH_SDKS = BUILT | {"sdk-tools", "build-go", "build-typescript", "install-mysql"}


@dataclass(frozen=True)
class Stage:
    about: str
    # What its jobs need before they can be listed.
    needs: frozenset[str]
    jobs: Callable[[Times], list[Job]]
    # Its tests' files. Another release is built if any of them names it.
    sources: str = ""


def output_of(command: list[str], folder: Path = ROOT) -> str:
    return subprocess.check_output(command, cwd=folder, stdin=subprocess.DEVNULL, text=True, timeout=LISTING_LIMIT_S)


def with_tools(*command: str, folder: str = ".") -> list[str]:
    return ["bash", "-ec", 'source sdk/tools.sh; cd "$0"; exec "$@"', folder, *command]


def program_named(name: str) -> build.Program:
    (program,) = (program for program in build.programs() if program.is_integration and program.name == name)
    return program


def tests_of(program: build.Program) -> list[str]:
    def listed(*options: str) -> list[str]:
        return re.findall(r"^(\S+): test$", output_of([program.path, "--list", *options]), re.MULTILINE)

    ignored = listed("--ignored")
    if not (tests := [test for test in listed() if test not in ignored]):
        raise ValueError(f"{program.name} has none")
    return tests


def module_of(program: build.Program, test: str) -> str:
    """The source of the top module that a test is in."""
    module = program.package / "tests" / program.name / test.partition("::")[0]
    return "".join(file.read_text() for file in [module.with_suffix(".rs"), *module.rglob("*.rs")] if file.exists())


def with_borrowed_modules(program: build.Program, source: str) -> str:
    """The harness is left out: its clocks only end a wait that would never end, or give `Run::took`."""
    named = set(re.findall(r"(\w+)::", source)) - {"harness"}
    return source + "".join(module_of(program, name) for name in sorted(named))


def with_imported_tests(file: Path) -> str:
    source = file.read_text()
    imported = re.findall(r"^from (test_\w+) import", source, re.MULTILINE)
    return source + "".join(file.with_stem(name).read_text() for name in imported)


def one_test(stage: str, program: build.Program, test: str, kind: Kind, cores: int) -> Job:
    command, needs = [program.path, "--exact", test], releases_named_in(module_of(program, test))
    return Job(f"{stage}/{test}", command, kind, cores, needs=needs, folder=program.package, proof="ok. 1 passed")


def whole_program(stage: str, program: build.Program) -> Job:
    package = program.package.name
    name, in_memory = f"{stage}/{package}/{program.name}", package not in ON_DISK | ON_A_QUIET_DISK
    kind = Kind.TIMED if package in ON_A_QUIET_DISK else Kind.PATIENT
    # Only an unstable option makes it print each test's time. It is allowed here, where nothing is compiled.
    command, env = [program.path, "-Zunstable-options", "--report-time", "--test-threads=4"], {"RUSTC_BOOTSTRAP": "1"}
    return Job(name, command, kind, 4, in_memory=in_memory, folder=program.package, env=env)


def unit(_times: Times) -> list[Job]:
    discover = ["python3", "-m", "unittest", "discover", "--quiet", "-t", ".", "-s"]
    return [
        *(whole_program("unit", program) for program in build.programs() if not program.is_integration),
        Job("unit/docs", ["cargo", "test", "--workspace", "--locked", "--no-fail-fast", "--doc"], Kind.IDLE, 2),
        Job("unit/promises", [*discover, "promises"], Kind.PATIENT, 2, in_memory=True),
        Job("unit/scripts", [*discover, "scripts/tests"], Kind.PATIENT, 2, in_memory=True),
    ]


def integration(_times: Times) -> list[Job]:
    programs = [program for program in build.programs() if program.is_integration]
    return [whole_program("integration", program) for program in programs if program.name not in NAMED_TARGETS]


def simulator(_times: Times) -> list[Job]:
    cores = {program_named("seeds"): 4, program_named("scenarios"): 1}
    jobs = [one_test("simulator", it, test, Kind.IDLE, cores[it]) for it in cores for test in tests_of(it)]
    # A sweep has a thread for each core that it may use, so the longest share out whatever the other jobs leave.
    return [replace(job, pin=Pin.MACHINE) if job.name.partition("/")[2] in LONG_SWEEPS else job for job in jobs]


def planted_bugs(_times: Times) -> list[Job]:
    program, every_bug = program_named("planted_bugs"), "every_planted_bug_is_caught"
    jobs = {test: one_test("planted-bugs", program, test, Kind.IDLE, 4) for test in tests_of(program)}
    catching = jobs.pop(every_bug)
    # The shares cover every bug, however many names are found here.
    names = re.findall(r'Bug \{\s+name: "(.*?)",\s', (program.package / "tests/planted_bugs.rs").read_text())
    shares = [
        replace(catching, name=f"planted-bugs/{name}", cores=1, env={"PLANTED_PART": f"{number}/{len(names)}"})
        for number, name in enumerate(names, 1)
    ]
    return [*jobs.values(), *(shares or [catching])]


def build_planted_bugs() -> list[Job]:
    job = one_test("", program_named("planted_bugs"), "every_bug_compiles", Kind.IDLE, 0)
    return [replace(job, name="build-planted-bugs", is_awaited=True)]


def e2e(_times: Times) -> list[Job]:
    program, jobs = program_named("e2e"), []
    for test in tests_of(program):
        is_on_disk = test.startswith(E2E_ON_A_QUIET_DISK)
        source = with_borrowed_modules(program, module_of(program, test))
        kind = Kind.TIMED if is_on_disk or reads_a_clock(test.rpartition("::")[2], source) else Kind.PATIENT
        jobs.append(replace(one_test("e2e", program, test, kind, 2), in_memory=not is_on_disk))
    return jobs


def lab(_times: Times) -> list[Job]:
    program, jobs = program_named("cluster"), []
    for test in tests_of(program):
        is_large = re.search(r"Lab::(alone|for_a_crowd)", code_of(test.rpartition("::")[2], module_of(program, test)))
        job = one_test("lab", program, test, Kind.TIMED, 8 if is_large else 4)
        jobs.append(replace(job, kind=Kind.LAST, pin=Pin.MACHINE) if test in LAST else job)
    return jobs


def pytest_shares(stage: str, folder: str, times: Times) -> list[Job]:
    pytest = with_tools("pytest", "-n0", "-p", "no:cacheprovider", folder=folder)
    listing = output_of([*pytest, "--collect-only", "--quiet"])
    tests = [line for line in listing.splitlines() if re.match(r"\S+\.py::", line)]
    if not re.search(rf"^{len(tests)} tests collected", listing, re.MULTILINE):
        raise ValueError(f"pytest did not collect the {len(tests)} that it named")
    pytest += ["-vv", "--durations=0"]
    kinds: dict[Kind, list[str]] = {Kind.PATIENT: [], Kind.TIMED: []}
    for test in tests:
        file, *_, function = test.partition("[")[0].split("::")
        is_timed = reads_a_clock(function, with_imported_tests(ROOT / folder / file))
        kinds[Kind.TIMED if is_timed else Kind.PATIENT].append(test)
    return [
        Job(f"{stage}/{kind.name.lower()}-{number}", [*pytest, *share], kind, 2, in_memory=True, seconds=seconds)
        for kind, chosen in kinds.items()
        for number, (share, seconds) in enumerate(times.deal(stage, chosen, SHARE_S), 1)
    ]


def sdk(times: Times) -> list[Job]:
    return [replace(job, env={"GORACE": "halt_on_error=1"}) for job in pytest_shares("sdk", "sdk", times)]


def regressions(times: Times) -> list[Job]:
    jobs = [Job("regressions/marks", ["regressions/run", "--check"], Kind.IDLE, 1)]
    for case in json.loads(output_of(["regressions/run", "--list"])):
        name, kind = f"regressions/{case['name']}", Kind.TIMED if case["is_timed"] else Kind.PATIENT
        command, needs = ["regressions/run", case["name"]], releases_named_in(case["source"])
        seconds = times.seconds.get(name, case["seconds"])
        jobs.append(Job(name, command, kind, case["cores"], Pin.OWN, needs, in_memory=True, seconds=seconds))
    return jobs


def promises(_times: Times) -> list[Job]:
    if os.geteuid() != 0:
        return [Job("promises", ["echo", "NOT RUN: the outside check needs root"], Kind.IDLE)]
    only = ["promises/run", "--gavel", GAVEL, "--only"]
    return [
        # Its nine machines need more cores than a lane has.
        Job("promises/restore", [*only, "restore", "--through", "standalone"], Kind.LAST, 8, Pin.MACHINE),
        Job("promises/incidents", [*only, *INCIDENTS], Kind.TIMED, 4, Pin.OWN, in_memory=True),
    ]


def upgrades(_times: Times) -> list[Job]:
    return [
        Job("upgrade/from-release", ["scripts/rolling-upgrade", "--from-release", "--small"], Kind.TIMED, 4),
        Job("upgrade/to-next", ["scripts/rolling-upgrade", "--small"], Kind.TIMED, 4),
    ]


def install(_times: Times) -> list[Job]:
    command = with_tools("pytest", "deploy/tests", "-m", "not release", "--durations=0")
    return [Job("install", command, Kind.PATIENT, 2, in_memory=True)]


def example(_times: Times) -> list[Job]:
    # One after the other, since they share a virtual environment.
    command = ["sh", "-ec", "examples/tallowbrook/run; examples/outbox/run"]
    return [Job("example", command, Kind.PATIENT, 4, in_memory=True, env={"GAVEL": GAVEL})]


def lint(_times: Times) -> list[Job]:
    return [Job("lint", ["scripts/lint"], Kind.IDLE)]


def deny(_times: Times) -> list[Job]:
    return [Job("deny", ["scripts/deny"], Kind.IDLE)]


BOTH_RELEASES = frozenset(RELEASES.values())
STAGES = {
    "lint": Stage("formatting, lints and types, in every language", frozenset({"packages", "sdk-tools"}), lint),
    "deny": Stage("dependencies' licences, bans and sources", frozenset(), deny),
    "unit": Stage("unit tests", BUILT, unit),
    "simulator": Stage(
        "the simulator's seeds and scenarios", frozenset({"build:test-seeds", "build:test-scenarios"}), simulator
    ),
    "planted-bugs": Stage(
        "the simulator must catch each bug that is planted for it", frozenset({"build-planted-bugs"}), planted_bugs
    ),
    "integration": Stage("every other Rust test, such as storage's", BUILT, integration),
    "e2e": Stage("end-to-end tests of the gavel binary", BUILT, e2e, "crates/cli/tests/e2e/**/*.rs"),
    "lab": Stage("fault workloads on real clusters", BUILT, lab, "crates/lab/tests/cluster/**/*.rs"),
    "sdk": Stage("the SDKs' tests and the conformance suite", WITH_SDKS | {"build-java"}, sdk),
    "install": Stage("installing the SDKs from git", WITH_SDKS, install),
    "fixtures": Stage(
        "what released versions stored, and their SDKs",
        WITH_SDKS | BOTH_RELEASES | {"build-fixtures"},
        lambda times: pytest_shares("fixtures", "fixtures", times),
    ),
    "upgrade": Stage(
        "rolling upgrades under load, from the last release and to the next", BUILT | BOTH_RELEASES, upgrades
    ),
    "regressions": Stage("reproductions of bugs", WITH_SDKS | {"build-java"}, regressions, "regressions/cases/*.py"),
    "promises": Stage("a scenario of the outside check, and a few of its incidents", WITH_SDKS, promises),
    "example": Stage("the programs in examples/", BUILT | {"install-mysql"}, example),
}
GROUPS = {
    "quick": ["lint", "unit", "simulator"],
    "tests": [name for name in STAGES if name not in ("lint", "deny")],
    "all": list(STAGES),
}


def preparation(name: str, command: list[str], kind: Kind, *needs: str) -> Part:
    return Part(name, frozenset(needs), lambda: [Job(name, command, kind, is_awaited=True)])


PREPARATIONS = [
    preparation("packages", ["scripts/test", "--install"], Kind.PREPARES),
    preparation("build", [sys.executable, "-m", "scripts.stages.build"], Kind.PREPARES),
    preparation("sdk-tools", with_tools("true"), Kind.PREPARES),
    preparation("build-go", ["sdk/build-agent"], Kind.PREPARES, "sdk-tools"),
    preparation("install-mysql", ["sh", "-ec", "sdk/install-mysql; sdk/install-mysql 8.0.33"], Kind.PREPARES),
    preparation("build-typescript", with_tools("sdk/typescript/build"), Kind.PREPARES, "sdk-tools"),
    preparation("build-java", ["sdk/java/build"], Kind.PREPARES, "packages"),
    preparation("build-next-release", ["python3", "fixtures/next_release.py"], Kind.IDLE, DEPENDENCIES),
    preparation("build-last-release", ["fixtures/build-release"], Kind.IDLE, DEPENDENCIES),
    preparation("build-fixtures", ["fixtures/build-agents"], Kind.IDLE, "sdk-tools", "build-last-release"),
    Part("build-planted-bugs", frozenset({"build:test-planted_bugs"}), build_planted_bugs),
]


def plan(stages: list[str], times: Times, wanted: re.Pattern[str]) -> list[Part]:
    """Those of the stages' jobs whose names match, and what they need."""

    def part(name: str) -> Part:
        def jobs() -> list[Job]:
            if not (listed := STAGES[name].jobs(times)):
                raise ValueError("there are none")
            chosen = [job for job in listed if wanted.search(job.name)]
            return [replace(job, seconds=job.seconds or times.guess(job.name)) for job in chosen]

        return Part(name, STAGES[name].needs, jobs)

    parts = [part(name) for name in stages]
    needs = {need.partition(":")[0] for part in parts for need in part.needs}
    for pattern in filter(None, (STAGES[name].sources for name in stages)):
        needs |= releases_named_in("".join(file.read_text() for file in ROOT.glob(pattern)))
    for preparing in reversed(PREPARATIONS):
        if preparing.name in needs:
            parts.insert(0, preparing)
            needs |= {need.partition(":")[0] for need in preparing.needs}
    if "lint" in stages:
        parts.append(preparation("clippy", ["scripts/clippy"], Kind.IDLE, *[DEPENDENCIES] * ("build" in needs)))
    return parts
