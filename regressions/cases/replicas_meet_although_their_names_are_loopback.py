"""Three replicas are listed by host name, and each machine's /etc/hosts gives its own name as 127.0.1.1, as on Debian.

A machine is a network namespace with an /etc/hosts of its own.
"""

from pathlib import Path

from ..rig import GAVEL, expect, gavel, need, shell, spawn, until, within

CORES, SECONDS = 1, 4
MACHINES = {"a": "10.77.0.1", "b": "10.77.0.2", "c": "10.77.0.3"}


def start(name, ip):
    hosts = "".join(f"{'127.0.1.1' if other == name else at} host-{other}\n" for other, at in MACHINES.items())
    Path(f"{name}.hosts").write_text(hosts)
    own = ["--name", name, "--cluster", "shop", "--data", name]
    gavel("cluster", "init", *own)
    peers = ",".join(f"{other}=host-{other}:7501" for other in MACHINES)
    own += ["--witness", f"{name}.witness", "--listen", "0.0.0.0:7401", "--peers", peers, "--insecure"]
    boot = f'mount --bind {name}.hosts /etc/hosts && ip link set lo up && touch {name}.booted && exec "$0" "$@"'
    replica = spawn(name, "--net", "--mount", "sh", "-c", boot, GAVEL, "server", *own, program="unshare")
    until("the machine", Path(f"{name}.booted").exists)
    shell(f"ip link add to-{name} type veth peer name eth0 netns {replica.pid} && ip link set to-{name} master lan up")
    shell(f"nsenter -t {replica.pid} -n sh -c 'ip address add {ip}/24 dev eth0 && ip link set eth0 up'")
    return replica


def test():
    shell("ip link add lan type bridge && ip address add 10.77.0.100/24 dev lan && ip link set lan up")
    replicas = [start(name, ip) for name, ip in MACHINES.items()]
    submit = ["job", "submit", "job", "--endpoints", f"{MACHINES['a']}:7401"]
    serves = within(30, lambda: gavel(*submit, check=False).returncode == 0)
    need(all(replica.poll() is None for replica in replicas), "a replica exited")
    expect(serves, "the replicas have not met")
