"""Only packets from a gateway's listening address have a route to its replica, by an `ip rule`. It must serve.

The replica's machine is a network namespace. The control has the route in the main table.
"""

from pathlib import Path

from ..rig import GAVEL, expect, gavel, need, shell, spawn, until, within

CORES, SECONDS = 1, 4
NEAR, ROUTER, FAR = "10.77.0.1", "10.77.0.2", "10.79.0.2"


def serves(name, port):
    address = f"{NEAR}:{port}"
    flags = ["--name", name, "--cluster", "shop", "--replicas", f"{FAR}:7401", "--listen", address, "--insecure"]
    gateway = spawn(name, "gateway", *flags)
    has_saved = within(10, lambda: gavel("job", "submit", name, "--endpoints", address, check=False).returncode == 0)
    need(gateway.poll() is None, "the gateway exited")
    gateway.kill()
    return has_saved


def test():
    own = ["--name", "a", "--cluster", "shop", "--data", "a"]
    gavel("cluster", "init", *own, "--alone")
    own += ["--witness", "witness", "--peers", "a=127.0.0.1:7501", "--insecure"]
    own += ["--listen", "0.0.0.0:7401", "--advertise", f"{FAR}:7401"]
    boot = 'ip link set lo up && touch booted && exec "$0" "$@"'
    replica = spawn("a", "--net", "sh", "-c", boot, GAVEL, "server", *own, program="unshare")
    until("the machine", Path("booted").exists)
    shell(f"ip link add near type veth peer name far netns {replica.pid}")
    shell(f"ip address add {NEAR}/24 dev near && ip link set near up")
    far = f"ip address add {ROUTER}/24 dev far && ip address add {FAR} dev far && ip link set far up"
    shell(f"nsenter -t {replica.pid} -n sh -c '{far}'")

    shell(f"ip route add {FAR} via {ROUTER}")
    need(serves("control", 7400), "the control does not serve")
    shell(f"ip route delete {FAR} && ip route add {FAR} via {ROUTER} table 2 && ip rule add from {NEAR} lookup 2")
    expect(serves("ruled", 7402), "a gateway whose route goes by its address reaches no replica")

    shell("ip link add first type veth peer name void && ip address add 10.76.0.1/24 dev first")
    shell("ip link set first up && ip link set void up && ip route add default via 10.76.0.2")
    expect(serves("beside", 7403), "a gateway takes the default route, although its address has its own")
