"""Faults of the sandbox's loopback network, on which each node has an address of its own."""

from .processes import shell


def _addresses(nodes):
    return "{" + ",".join(node.ip for node in nodes) + "}"


def drop(*matches):
    """From now on, drops the packets that any of these nft expressions matches."""
    rules = "".join(f"{match} drop\n" for match in matches)
    shell("nft -f -", f"table ip faults {{\nchain input {{\ntype filter hook input priority 0\n{rules}}}\n}}\n")


def cut(some, others):
    some, others = _addresses(some), _addresses(others)
    drop(f"ip saddr {some} ip daddr {others}", f"ip saddr {others} ip daddr {some}")


def unplug(nodes):
    drop(f"ip saddr {_addresses(nodes)}", f"ip daddr {_addresses(nodes)}")


def limit(rate, *matches, queue_packets=1000):
    """Gives the packets that each nft expression matches a link of their own, with a rate such as "100mbit"."""
    shell("ip link set lo mtu 1500 gso_max_size 1500 && tc qdisc add dev lo root handle 1: htb")
    for number in range(1, len(matches) + 1):
        shell(f"tc class add dev lo parent 1: classid 1:{number} htb rate {rate} burst 32k cburst 32k quantum 1500")
        shell(f"tc qdisc add dev lo parent 1:{number} pfifo limit {queue_packets}")
    rules = "".join(f"{match} meta priority set 1:{number}\n" for number, match in enumerate(matches, 1))
    shell("nft -f -", f"table ip faults {{\nchain output {{\ntype filter hook output priority 0\n{rules}}}\n}}\n")


def heal():
    shell("nft -f -", "table ip faults\ndelete table ip faults\n")
    shell("tc qdisc del dev lo root 2>/dev/null || true")
