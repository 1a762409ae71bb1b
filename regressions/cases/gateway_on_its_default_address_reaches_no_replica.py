"""A gateway with only its required settings must reach a replica on another machine, which is a network namespace.

So must one that listens on a second network, to which the replica has no route.
The control listens on its machine's own address.
"""

from pathlib import Path

from ..rig import GAVEL, expect, gavel, need, shell, spawn, until, within

CORES, SECONDS = 1, 3
NEAR, FAR, SECOND = "10.77.0.1", "10.77.0.2", "10.78.0.1"


def saves(address):
    return gavel("job", "submit", "job", "--endpoints", address, check=False).returncode == 0


def test():
    far = spawn("machine", "--net", "sleep", 300, program="unshare").pid
    until("the other machine", lambda: Path(f"/proc/{far}/ns/net").readlink() != Path("/proc/self/ns/net").readlink())
    shell(f"ip link add near type veth peer name far netns {far} && nsenter -t {far} -n ip link set lo up")
    for there, device, ip in ("", "near", NEAR), (f"nsenter -t {far} -n", "far", FAR):
        shell(f"{there} ip address add {ip}/24 dev {device} && {there} ip link set {device} up")
    own = ["--name", "r1", "--cluster", "shop", "--data", "r1"]
    gavel("cluster", "init", *own, "--alone")
    own += ["--witness", "witness", "--listen", f"{FAR}:7401", "--peers", f"r1={FAR}:7501", "--insecure"]
    spawn("r1", "-t", far, "-n", GAVEL, "server", *own, program="nsenter")

    required = ["gateway", "--cluster", "shop", "--replicas", f"{FAR}:7401"]
    spawn("control", *required, "--name", "control", "--listen", f"{NEAR}:7400", "--insecure")
    until("the control to serve", lambda: saves(f"{NEAR}:7400"))
    gateway = spawn("default", *required, "--name", "default")
    serves = within(5, lambda: saves("127.0.0.1:7400"))
    need(gateway.poll() is None, "the gateway exited")
    expect(serves, "a gateway on its default address does not serve")

    shell(f"ip link add second type veth && ip address add {SECOND}/24 dev second && ip link set second up")
    spawn("second", *required, "--name", "second", "--listen", f"{SECOND}:7400", "--insecure")
    expect(within(5, lambda: saves(f"{SECOND}:7400")), "a gateway that listens on a second network does not serve")
