"""Runs one case as the first process of its own namespaces, so that its processes, files and firewall end with it."""

import asyncio
import contextlib
import importlib
import inspect
import os
import resource
import sys
import threading
import time
import traceback
from pathlib import Path

from .rig import Broken, resident_mib, shell

UNSHARE = ["unshare", *(["--map-root-user"] if os.geteuid() else []), "--net", "--pid", "--mount-proc", "--kill-child"]
# Python and unshare exit with 1 or 2 when they fail by themselves, so neither is a verdict.
HELD, BROKEN, NO_RESULT = 10, 11, 12
MEMORY_LIMIT_MIB = DISK_LIMIT_MIB = 6144
NICE = -15


def end(code, line):
    print(" ".join(line.split()), flush=True)
    os._exit(code)


def processes():
    return [path.name for path in Path("/proc").glob("[0-9]*")]


def raise_sessions():
    """A priority counts only within a session. Linux shares a core among sessions by priorities of their own."""
    for pid in processes():
        with contextlib.suppress(OSError):
            if os.getsid(int(pid)) == int(pid):
                Path(f"/proc/{pid}/autogroup").write_text(str(NICE))


def watch():
    while True:
        # PostgreSQL and the Python SDK start sessions, which the case's own must not starve.
        raise_sessions()
        if resident_mib(processes()) > MEMORY_LIMIT_MIB:
            end(NO_RESULT, f"its processes took over {MEMORY_LIMIT_MIB} MiB of memory")
        if os.statvfs(".").f_bavail == 0:
            end(NO_RESULT, f"its files took {DISK_LIMIT_MIB} MiB")
        time.sleep(0.5)


def enter(scratch):
    # Files are kept in memory, so that one case's writes cannot slow another's syncs.
    shell(f"mount -t tmpfs -o size={DISK_LIMIT_MIB}m scratch {scratch} && ip link set lo up")
    os.chdir(scratch)
    # Its cores are its own only if other programs give way.
    with contextlib.suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, NICE)
    os.setsid()
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    for name in list(os.environ):
        if name.startswith(("GAVEL_", "GRPC_")) or name.lower().endswith("_proxy"):
            del os.environ[name]
    threading.Thread(target=watch, daemon=True).start()


def show_logs():
    for path in sorted([*Path().glob("*.log"), *Path().glob("*/*.log")], key=lambda path: path.stat().st_mtime)[-6:]:
        for line in path.read_text(errors="replace").splitlines()[-8:]:
            print(f"{path}: {line[:220]}")


def main(name, scratch):
    try:
        test = importlib.import_module(f"regressions.cases.{name}").test
        enter(scratch)
        if inspect.iscoroutinefunction(test):
            asyncio.new_event_loop().run_until_complete(test())
        else:
            test()
    except Broken as complaint:
        show_logs()
        end(BROKEN, str(complaint))
    except Exception as error:
        traceback.print_exc()
        show_logs()
        end(NO_RESULT, repr(error))
    end(HELD, "")


if __name__ == "__main__":
    main(*sys.argv[1:])
