"""Starting programs. Nothing here cleans up: they all end with the sandbox."""

import os
import subprocess
from pathlib import Path

GAVEL = os.environ.get("GAVEL", "")


def shell(command, text=None):
    return subprocess.run(command, shell=True, check=True, input=text, text=True, stdout=subprocess.PIPE).stdout


def gavel(*arguments, check=True):
    """Runs a command to its end."""
    done = subprocess.run([GAVEL, *map(str, arguments)], capture_output=True, text=True, timeout=90)
    if check and done.returncode:
        raise RuntimeError(f"gavel {arguments}: {done.stdout} {done.stderr}")
    return done


def spawn(name, *arguments, program=GAVEL, cores=None, **variables):
    """Starts a program, whose output goes to NAME.log."""
    pinned = ["taskset", "-c", ",".join(map(str, cores))] if cores else []
    environment = os.environ | {"NO_COLOR": "1"} | variables
    with Path(f"{name}.log").open("ab") as log:
        return subprocess.Popen([*pinned, program, *map(str, arguments)], stdout=log, stderr=log, env=environment)


def resident_mib(pids):
    """Mapped files count once, since hundreds of processes may share the one binary."""
    private = mapped = 0
    for pid in pids:
        try:
            resident, shared = map(int, Path(f"/proc/{pid}/statm").read_text().split()[1:3])
        except (OSError, ValueError):
            continue
        private, mapped = private + resident - shared, max(mapped, shared)
    return (private + mapped) * os.sysconf("SC_PAGE_SIZE") >> 20
