"""Holds Gavel to its promises from outside. With no command, does everything on this machine.

Exits with 0 if none was broken, 1 if one about safety was, 2 if a run did not go as planned, and 3 if only one about timing was broken.
"""

import argparse
import asyncio
import gc
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import plan
from .check import verdict
from .incidents import INCIDENTS, upgrades
from .incidents.rig import run, sdks
from .record import credentials, fences, local, postgres
from .record.gateway_machine import GatewayMachine
from .record.machine import Machine

ROOT = Path(__file__).parents[1]
ROUTES = ["standalone", "embedded"]
NAMES = [*plan.SCENARIOS, "fences", "incidents"]
UPGRADES = ["upgrade", *(incident.__name__ for incident in upgrades.INCIDENTS)]
BY_SEVERITY = [0, 3, 2, 1]
# Each has a core to itself.
MOST_INCIDENTS_AT_ONCE = 12
VERDICTS = [
    "no check found a broken promise",
    "A SAFETY PROMISE WAS BROKEN",
    "THE CHECK DID NOT GO AS PLANNED",
    "A TIMING PROMISE WAS BROKEN",
]


def _path(text):
    return Path(text).resolve()


def _addresses(text):
    if len(names := text.split(",")) < len(plan.FOUNDERS):
        raise argparse.ArgumentTypeError(f"give at least {len(plan.FOUNDERS)} machines")
    addresses = [socket.gethostbyname(name) for name in names]
    if any(address.startswith("127.") for address in addresses):
        raise argparse.ArgumentTypeError(f"these are {addresses} here; give addresses that other machines can reach")
    return addresses


def _gateways(text):
    if (count := int(text)) < 0 or count == 1:
        raise argparse.ArgumentTypeError("give 0, or at least 2")
    return count


def _gateway_count(options, scenario):
    if options.gateways is not None:
        return options.gateways
    return plan.CROWD_GATEWAYS if scenario == "crowd" else plan.GATEWAYS


def _parser():
    gavel = argparse.ArgumentParser(add_help=False)
    gavel.add_argument(
        "--gavel", type=_path, help="the binary; by default, `all` builds target/debug/gavel and the rest use it"
    )
    pool = argparse.ArgumentParser(add_help=False, parents=[gavel])
    pool.add_argument(
        "--gateways",
        type=_gateways,
        help=f"how many run by themselves, each on a machine of its own: {plan.GATEWAYS}, or {plan.CROWD_GATEWAYS} in `crowd`",
    )
    load = argparse.ArgumentParser(add_help=False, parents=[pool])
    load.add_argument("--seed", type=int, default=1, help="chooses the order of the faults, and their victims")
    load.add_argument(
        "--rate", type=int, default=40, help="new keys a second on each machine; six times that around each fault"
    )
    load.add_argument(
        "--packets", type=int, default=2000, help="in `crowd`, how many a replica or gateway may send in a second"
    )
    load.add_argument("--old-gavel", type=_path, help="the last release's binary, which the upgrades begin on")
    load.add_argument("--next-gavel", type=_path, help="the next release's binary, which `rolling` rolls to")
    parser = argparse.ArgumentParser(prog="promises/run", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)

    agents = argparse.ArgumentParser(add_help=False, parents=[load])
    agents.add_argument("--sdks", type=_path, default=ROOT, help="the checkout whose Go and Python SDKs incidents use")

    every = commands.add_parser(
        "all", parents=[agents], help="record and check every scenario on this machine, as root"
    )
    every.add_argument(
        "--only", nargs="+", choices=[*NAMES, *INCIDENTS], default=NAMES, metavar="NAME", help="of %(choices)s"
    )
    every.add_argument("--through", nargs="+", choices=ROUTES, default=ROUTES, help="which gateways the programs use")
    every.add_argument("--old-sdks", type=_path, help="the last release's checkout, whose SDKs the upgrades use")
    every.add_argument("--machines", type=int, default=6)
    every.add_argument("--out", type=_path, help="a new folder for the records; by default, a temporary one")

    machine = commands.add_parser("machine", parents=[load], help="record one machine's share of a scenario, as root")
    machine.add_argument("--scenario", choices=plan.SCENARIOS, required=True)
    machine.add_argument("--index", type=int, required=True, help="this machine's place in --addresses, from 0")
    machine.add_argument(
        "--addresses",
        type=_addresses,
        required=True,
        help="every machine's name or IPv4 address, with commas; the gateways' come last",
    )
    machine.add_argument("--data", type=_path, required=True, help="a new folder for the nodes' disks")
    machine.add_argument("--out", type=_path, required=True, help="a new folder for the record and the logs")
    machine.add_argument("--credentials", type=_path, help="use TLS and tokens, from a copy of what `credentials` made")
    machine.add_argument("--postgres", action="store_true", help="machine 0 also runs two PostgreSQL shards")

    incident = commands.add_parser("incident", parents=[agents], help="used by `all`, within new namespaces")
    incident.add_argument("name", choices=INCIDENTS, metavar="NAME")
    incident.add_argument("--data", type=_path, required=True)
    incident.add_argument("--out", type=_path, required=True)
    incident.set_defaults(scenario="incidents", index=0, addresses=[], credentials=None, postgres=False)

    for name, help_ in {"credentials": "make certificates and tokens", "fences": "record the fences' trials"}.items():
        commands.add_parser(name, parents=[pool], help=help_).add_argument("folder", type=_path)
    check = commands.add_parser("check", help="check the record of one run")
    check.add_argument("folders", nargs="+", type=_path, help="every machine's --out, or a folder that holds them")
    return parser


def _record(options, name, route):
    folder = options.out / f"{name}-{route}"
    gateways = _gateway_count(options, name) if route == "standalone" else 0
    arguments = ["--gavel", options.gavel, "--gateways", str(gateways)]
    if name == "fences":
        return subprocess.run([*local.RUN, "fences", folder / "record", *arguments])
    old = ["--old-gavel", options.old_gavel] if name in UPGRADES else []
    if name in INCIDENTS:
        arguments = ["--gavel", options.gavel, "--gateways", str(plan.GATEWAYS if gateways else 0), *old]
        arguments += ["--sdks", options.old_sdks if old else options.sdks, "--seed", str(options.seed)]
        arguments += ["--data", folder / "data", "--out", folder / "record"]
        return subprocess.run([*local.UNSHARE, *local.RUN, "incident", name, *arguments])
    arguments += ["--scenario", name, "--seed", str(options.seed), "--rate", str(options.rate)]
    arguments += ["--packets", str(options.packets), *old]
    arguments += ["--next-gavel", options.next_gavel] if name == "rolling" else []
    arguments += ["--postgres"] if postgres.programs() else []
    if name in ("members", "restore"):
        folder.mkdir()
        credentials.make(options.gavel, folder / "credentials", gateways)
        arguments += ["--credentials", folder / "credentials"]
    machines = len(plan.FOUNDERS) + plan.CROWD_MACHINES if name in plan.CROWDS else options.machines
    subprocess.run([*local.UNSHARE, *local.RUN, "namespaces", str(machines + gateways), folder, *arguments])


def _all(options):
    if os.geteuid():
        print("run this as root: it makes network namespaces and mounts file systems", file=sys.stderr)
        return 2
    options.out = options.out or Path(tempfile.mkdtemp(prefix="gavel-promises-"))
    options.out.mkdir(parents=True, exist_ok=True)
    options.out.chmod(0o755)
    print(
        f"recording to {options.out}" + ("" if postgres.programs() else ", without PostgreSQL, which is not installed"),
        flush=True,
    )

    incidents = [name for name in INCIDENTS if name in options.only or "incidents" in options.only]
    left_out = []
    if not (options.old_gavel and options.old_sdks):
        if options.only != NAMES and set(options.only) & set(UPGRADES):
            print("an upgrade needs --old-gavel and --old-sdks", file=sys.stderr)
            return 2
        left_out = [name for name in UPGRADES if name in [*options.only, *incidents]]
        incidents = [name for name in incidents if name not in left_out]
    if "rolling" in options.only and not options.next_gavel:
        if options.only != NAMES:
            print("`rolling` needs --next-gavel", file=sys.stderr)
            return 2
        left_out.append("rolling")
    for gavel, checkout in {
        (options.old_gavel, options.old_sdks) if name in UPGRADES else (options.gavel, options.sdks)
        for name in incidents
    }:
        if not gavel.with_name("conformance-agent").is_file():
            print(f"incidents need `conformance-agent` beside {gavel}: cargo builds it", file=sys.stderr)
            return 2
        sdks.build(checkout)

    failures = []

    def lane(runs):
        codes = []
        for name, route in runs:
            _record(options, name, route)
            folder = options.out / f"{name}-{route}"
            checked = subprocess.run([*local.RUN, "check", folder / "record"], stdout=subprocess.PIPE, text=True)
            print(checked.stdout, flush=True)
            codes.append(checked.returncode)
            if checked.returncode:
                lines = [line for line in checked.stdout.splitlines() if line.startswith(verdict.SUMMARY)]
                failures.append("\n".join([f"{folder.name}: {VERDICTS[checked.returncode]}", *lines]))
            if checked.returncode in (0, 3):
                shutil.rmtree(folder / "data", ignore_errors=True)
        return codes

    def runs(names, routes):
        return [(name, route) for name in names if name in options.only and name not in left_out for route in routes]

    # The lanes take about as long as each other. The crowd needs the machine to itself.
    light = ["faults", "fences", "upgrade"], ["members", "restore", "overload", "rolling"]
    with ThreadPoolExecutor() as pool:
        lanes = list(pool.map(lane, [runs(names, [route]) for names in light for route in options.through]))
    with ThreadPoolExecutor(min(len(os.sched_getaffinity(0)), MOST_INCIDENTS_AT_ONCE)) as pool:
        lanes += pool.map(lane, [[(name, route)] for name in incidents for route in options.through])
    lanes.append(lane(runs(["crowd"], options.through)))
    lanes.append(lane(runs([plan.LIMITED_CROWD], set(options.through) & {"embedded"})))
    worst = max((code for codes in lanes for code in codes), key=BY_SEVERITY.index, default=2)
    if left_out:
        print("not run, for want of --old-gavel and --old-sdks, or of --next-gavel:", *left_out)
    print(*sorted(failures), VERDICTS[worst], sep="\n")
    return worst


def _check(folders):
    try:
        return verdict.judge(folders)
    except Exception:
        # Python's own exit code, 1, would be read as a breach.
        traceback.print_exc()
        return 2


def main():
    argv = sys.argv[1:]
    if argv[:1] == ["namespaces"]:
        return local.run_machines(int(argv[1]), Path(argv[2]), argv[3:])
    if not argv or (argv[0].startswith("--") and argv[0] != "--help"):
        argv = ["all", *argv]
    options = _parser().parse_args(argv)
    if options.command == "check":
        return _check(options.folders)
    if not options.gavel:
        options.gavel = _path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")) / "debug/gavel"
        if options.command == "all":
            subprocess.run(["cargo", "build", "--locked", "--workspace", "--bins"], cwd=ROOT, check=True)
    if not options.gavel.is_file():
        print(f"there is no {options.gavel}: build it, or give --gavel", file=sys.stderr)
        return 2
    if options.command == "all":
        return _all(options)
    if options.command == "incident":
        asyncio.new_event_loop().run_until_complete(run.record(INCIDENTS[options.name], options))
        # This is the first process of its namespace, so its end is that of every node.
        os._exit(0)
    options.gateways = _gateway_count(options, options.scenario if options.command == "machine" else None)
    if options.command == "machine" and len(options.addresses) - options.gateways < len(plan.FOUNDERS) + (
        options.scenario in plan.CROWDS
    ):
        print("give five addresses, one more for each gateway, and in `crowd` some for the crowd", file=sys.stderr)
        return 2
    if options.command == "credentials":
        return credentials.make(options.gavel, options.folder, options.gateways)
    if options.command == "fences":
        return asyncio.run(fences.record(options.gavel, options.folder, options.gateways))
    # Frequent collections would stall a recorder, and so look like slow answers.
    gc.set_threshold(100_000, 50, 100)
    has_gateway = options.index >= len(options.addresses) - options.gateways
    return asyncio.run((GatewayMachine if has_gateway else Machine)(options).run())
