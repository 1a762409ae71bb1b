"""Stands in for a container engine, in the network and mount namespaces that scripts/check-release makes.

A container has the image's files, read-only, and its own address, host name, processes and /dev/shm. Names are in a
hosts file that everybody shares. There are no limits on resources, and no filter on system calls.
"""

import itertools
import json
import os
import platform
import shlex
import signal
import subprocess
from pathlib import Path

from common import RELEASE, VERSION, run

DEVICES = ["/dev/null", "/dev/random", "/dev/urandom"]


class Engine:
    def __init__(self, folder):
        assert Path("/proc/self/ns/net").readlink().name != os.environ["OUTER_NETWORK"], "run scripts/check-release"
        self.folder, self.numbers, self.containers = folder, itertools.count(2), []
        (folder / "layout").mkdir(parents=True)
        run("tar", "-xf", RELEASE / f"gavel-{VERSION}-image-{platform.machine()}.tar", cwd=folder / "layout")
        run("umoci", "unpack", "--image", f"layout:{VERSION}", "image", cwd=folder)
        self.config = json.loads(run("skopeo", "inspect", "--config", f"oci:layout:{VERSION}", cwd=folder))["config"]
        index = json.loads((folder / "layout/index.json").read_text())
        self.image = index["manifests"][0]["annotations"]["io.containerd.image.name"]
        self.hosts = folder / "hosts"
        self.hosts.touch()
        self.publish([])
        run("mount", "--bind", self.hosts, "/etc/hosts")
        run("ip", "link", "add", "name", "hub", "address", "02:00:00:00:00:01", "up", "type", "bridge")
        run("ip", "address", "add", "10.77.0.1/24", "dev", "hub")

    def close(self):
        for container in self.containers:
            container.stop(signal.SIGKILL)
        run("ip", "link", "delete", "hub")
        run("umount", "/etc/hosts")

    def publish(self, names):
        """Takes pairs of an address and a name. It is one write of one length, so the file is never seen empty."""
        with self.hosts.open("r+") as hosts:
            hosts.write("".join(f"{at} {name}\n" for at, name in [("127.0.0.1", "localhost"), *names]).ljust(4000))

    def start(self, *, image, hostname, user, args, env, mounts):
        """Each mount is a source, a target and whether it is read-only. Every container gets a new address."""
        assert image == self.image
        number = next(self.numbers)
        root, link, address = self.folder / f"root-{number}", f"link-{number}", f"10.77.0.{number}"
        run("cp", "-al", self.folder / "image/rootfs", root)
        for target in "/proc", "/dev/shm", *(target for _, target, _ in mounts):
            Path(f"{root}{target}").mkdir(parents=True, exist_ok=True)
        files = [(self.hosts, "/etc/hosts", True), *((name, name, False) for name in DEVICES)]
        for _, target, _ in files:
            Path(f"{root}{target}").touch()
        run("ip", "netns", "add", link)
        run("ip", "link", "add", link, "up", "master", "hub", "type", "veth", "peer", "eth0", "netns", link)
        addressing = f"link set lo up\nlink set eth0 up\naddress add {address}/24 dev eth0\n"
        run("ip", "-n", link, "-batch", "-", input=addressing)

        variables = [*self.config["Env"], *(f"{name}={value}" for name, value in env.items())]
        enter = ["env", "-i", *variables, "/usr/sbin/chroot", f"--userspec={user}", root]
        steps = [
            ["hostname", hostname],
            *(
                ["mount", "-o", "bind,ro" if is_read_only else "bind", source, f"{root}{target}"]
                for source, target, is_read_only in [(root, "", True), *mounts, *files]
            ),
            ["mount", "-t", "proc", "proc", root / "proc"],
            ["mount", "-t", "tmpfs", "shm", root / "dev/shm"],
            ["exec", *enter, *self.config["Entrypoint"], *args],
        ]
        script = "\n".join(shlex.join(map(str, step)) for step in steps)
        isolate = ["nsenter", f"--net=/run/netns/{link}", "unshare", "--mount", "--uts", "--pid", "--kill-child"]
        with (self.folder / f"{hostname}.log").open("a") as log:
            process = subprocess.Popen([*isolate, "sh", "-ec", script], stdout=log, stderr=log)
        self.containers.append(Container(process, link, address, enter))
        return self.containers[-1]


class Container:
    def __init__(self, process, link, address, enter):
        self.process, self.link, self.address, self.enter = process, link, address, enter

    def pid(self):
        while self.process.poll() is None:
            if child := Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text():
                return int(child)
        return None

    def command(self, argv):
        """The command that runs `argv` inside it."""
        return ["nsenter", f"--target={self.pid()}", "--net", "--mount", "--uts", "--pid", *self.enter, *argv]

    def stop(self, how=signal.SIGTERM):
        if pid := self.pid():
            os.kill(pid, how)
        self.process.wait(30)
        if self.link:
            run("ip", "link", "delete", self.link)
            run("ip", "netns", "delete", self.link)
        self.link = None
