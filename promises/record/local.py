"""Makes several machines out of this one. It runs in namespaces of its own, so nothing outlives it or touches the host."""

import subprocess
import sys
import time
from pathlib import Path

UNSHARE = ["unshare", "--net", "--mount", "--ipc", "--pid", "--fork", "--kill-child", "--mount-proc"]
RUN = [sys.executable, str(Path(__file__).parents[1] / "run")]


def _ip(line):
    subprocess.run(["ip", *line.split()], check=True)


def run_machines(count, folder, arguments):
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
    _ip("link add switch up type bridge")
    addresses, machines = [f"192.0.2.{n + 1}" for n in range(count)], []
    for n, address in enumerate(addresses):
        _ip(f"netns add m{n}")
        _ip(f"link add port{n} up master switch type veth peer name eth0 netns m{n}")
        for line in f"address add {address}/24 dev eth0", "link set eth0 up", "link set lo up":
            _ip(f"-n m{n} {line}")
    for n in range(count):
        own = [
            "--index",
            str(n),
            "--addresses",
            ",".join(addresses),
            "--data",
            folder / f"data/{n}",
            "--out",
            folder / f"record/{n}",
        ]
        machines.append(subprocess.Popen(["ip", "netns", "exec", f"m{n}", *RUN, "machine", *own, *arguments]))
    while None in (codes := [machine.poll() for machine in machines]) and not any(codes):
        time.sleep(0.5)
    # If one recorder has failed, the others would only wait for it.
    for machine in machines:
        machine.terminate()
    return max(abs(machine.wait()) for machine in machines)
