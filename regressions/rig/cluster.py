"""Replicas and gateways, each a process at an address of its own, and calls to them."""

import http.client
import itertools
import json
import re
import shutil
import signal
import socket
import ssl
import time
from pathlib import Path

from promises.wire.exchange import Exchange

from . import disks
from .checks import need, until
from .processes import gavel, spawn

API_PORT, PEER_PORT = 7401, 7501
TLS_NAME = "replica.gavel.internal"


def stated_time() -> list[str]:
    """The time for `gavel cluster restore`, which a group of one needs."""
    return ["--now", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())]


class Node:
    def __init__(self, cluster, name, ip):
        self.cluster, self.name, self.ip, self.address = cluster, name, ip, f"{ip}:{API_PORT}"
        self.data, self.witness = cluster.folder / name, cluster.folder / f"{name}.witness"
        self.arguments, self.options, self.process, self.tls_name = [], {}, None, TLS_NAME

    def start(self):
        identity = ["--name", self.name, "--cluster", self.cluster.id, "--listen", self.address]
        self.process = spawn(self.data, *self.arguments, *identity, **self.options)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def wipe(self):
        self.kill()
        shutil.rmtree(self.data)

    def slow_down(self, kind, milliseconds):
        """Delays each "sync", "read" or "scan" of a replica in a cluster with `slow_disks`."""
        disks.set_delay(self.data, kind, milliseconds)

    def is_running(self):
        return self.process.poll() is None

    def log(self):
        return Path(f"{self.data}.log").read_text(errors="replace")

    def homes(self):
        """Each replica that a gateway has had as its home."""
        return re.findall(r'changing the home replica.*home="?(\w+)', self.log())

    def call(self, method, path, body=None, timeout=10, headers=()):
        """The status and the body. With no answer, the status is 0."""
        connection = http.client.HTTPConnection(self.ip, API_PORT, timeout=timeout)
        try:
            headers = dict(headers)
            if self.cluster.is_secure:
                plain = socket.create_connection((self.ip, API_PORT), timeout)
                connection.sock = self.cluster.tls("http/1.1").wrap_socket(plain, server_hostname=self.tls_name)
                headers["authorization"] = f"Bearer {self.cluster.token('admin').read_text().strip()}"
            connection.request(method, path, None if body is None else json.dumps(body).encode(), headers)
            response = connection.getresponse()
            text = response.read().decode()
            return response.status, json.loads(text) if text.startswith("{") else {"text": text}
        except (OSError, http.client.HTTPException) as error:
            return 0, {"code": type(error).__name__}
        finally:
            connection.close()

    def submit(self, key, payload=0, wait="saved", queue="default", timeout=10, **options):
        return self.call("PUT", f"/v1/jobs/{key}?wait={wait}", {"queue": queue, "payload": payload} | options, timeout)

    def save(self, key, payload=0, **options):
        until(f"{key} to be saved", lambda: self.submit(key, payload, **options)[0] == 200)

    def transact(self, key, parts, wait="decided", **options):
        """`parts` has a payload for each shard."""
        body = {"parts": [{"shard": shard, "payload": payload} for shard, payload in parts.items()]} | options
        return self.call("PUT", f"/v1/transactions/{key}?wait={wait}", body)

    def read(self, path):
        """The answer to a read, or `not_found`. It asks again after any other error."""

        def attempt():
            status, body = self.call("GET", path)
            return status in (200, 404) and body

        return until(f"an answer to {path}", attempt)

    def job(self, key):
        return self.read(f"/v1/jobs/{key}")

    def status(self):
        return self.call("GET", "/v1/status", timeout=1)[1]

    def is_ready(self):
        return self.call("GET", "/readyz", timeout=1)[0] == 200

    def metric(self, name, label=""):
        """The sum of those of its series whose labels contain this."""
        series = re.findall(rf"^{name}({{.*}})? (\S+)$", self.read("/metrics")["text"], re.M)
        return sum(float(value) for labels, value in need(series, f"there is no {name}") if label in labels)

    async def stream(self, role="client"):
        tls = self.cluster.tls("h2") if self.cluster.is_secure else None
        token = tls and self.cluster.token(role).read_text().strip()
        return need(await Exchange.open((self.ip, API_PORT), tls, token, timeout=10), f"no stream to {self.name}")


class Cluster:
    """A cluster that is serving. `flags` go to each replica. As a context manager, it stops all that it has started."""

    _numbers = itertools.count(1)

    def __init__(
        self, replicas, *flags, gateways=0, is_secure=False, slow_disks=False, disk_mib=None, cores=None, backup=None
    ):
        """With `backup`, which is a list of arguments for `gavel cluster restore`, it is restored and not founded."""
        number = next(self._numbers)
        self.folder, self.is_secure, self.id, self.others = Path(f"cluster-{number}").resolve(), is_secure, None, []
        self.folder.mkdir()
        self.authority = self.folder / "authority"
        self.replicas = [Node(self, f"r{n}", f"127.{number}.1.{n}") for n in range(1, replicas + 1)]
        self.gateways = [Node(self, f"g{n}", f"127.{number}.2.{n}") for n in range(1, gateways + 1)]
        self.peers = ",".join(f"{node.name}={node.ip}:{PEER_PORT}" for node in self.replicas)
        for node in self.replicas if disk_mib else []:
            node.data = disks.mount(self.folder / f"{node.name}-disk", disk_mib) / node.name
        if backup:
            self._restore(backup)
        else:
            self._format()

        for node in self.replicas:
            node.arguments = ["server", "--data", node.data, "--witness", node.witness, "--peers", self.peers, *flags]
            node.arguments += ["--certs", self.authority / node.name] if is_secure else []
            node.options = {"cores": cores} | (disks.slow_disk_variables(node.data) if slow_disks else {})
            node.start()
        self.await_ready(self.replicas)
        for node in self.gateways:
            node.arguments = ["gateway", "--replicas", ",".join(replica.address for replica in self.replicas)]
            node.start()
        self.await_ready(self.gateways)

    def _format(self):
        if self.is_secure:
            names = [node.name for node in self.replicas]
            self.id = gavel("certs", "init", *names, "--authority", self.authority).stdout.split()[-1]
        for node in self.replicas:
            given = ["--cluster", self.id] if self.id else []
            given += ["--alone"] if given and len(self.replicas) == 1 else []
            done = gavel("cluster", "init", "--json", "--data", node.data, "--name", node.name, *given)
            self.id = json.loads(done.stdout)["cluster"]

    def _restore(self, arguments):
        first = self.replicas[0]
        place = ["--data", first.data, "--witness", first.witness, "--name", first.name, "--peers", self.peers]
        place += stated_time()
        self.id = json.loads(gavel("cluster", "restore", *arguments, *place, "--json").stdout)["cluster"]

    def reopen(self):
        gavel("cluster", "reopen", *self.reach())

    def __enter__(self):
        return self

    def __exit__(self, error_type, *_):
        for process in self.others + [node.process for node in self.gateways + self.replicas]:
            process.kill()
            process.wait()
        if not error_type:
            shutil.rmtree(self.folder)

    def await_ready(self, nodes):
        for node in nodes:
            until(f"{node.name} to serve", node.is_ready)

    def leader(self):
        def find():
            return next((node for node in self.replicas if node.status().get("role") == "leader"), None)

        return until("a leader", find)

    def without(self, *nodes):
        return [node for node in self.replicas if node not in nodes]

    def home(self, gateway):
        return next(node for node in self.replicas if node.name == gateway.homes()[-1])

    def lead(self, node):
        def move():
            gavel("cluster", "lead", node.name, *self.reach(), check=False)
            return node.status().get("role") == "leader"

        until(f"{node.name} to lead", move)

    def tls(self, protocol):
        context = ssl.create_default_context(cafile=self.authority / "ca.pem")
        context.set_alpn_protocols([protocol])
        return context

    def token(self, role):
        """The file of a token for that role. A shard's or worker's is good for any name that begins with the role."""
        path, name = self.folder / f"{role}.token", f"{role}*" if role in ("shard", "worker") else role
        if not path.exists():
            gavel("token", "create", "--role", role, "--name", name, "--out", path, "--authority", self.authority)
        return path

    def reach(self, nodes=None, role="admin"):
        """The flags with which a command finds these nodes, or the replicas."""
        flags = ["--endpoints", ",".join(node.address for node in nodes or self.replicas)]
        if self.is_secure:
            flags += ["--ca-file", self.authority / "ca.pem", "--token-file", self.token(role)]
        return flags

    def participant(self, role, name, *arguments, through=None, **options):
        """Starts `gavel worker` or `gavel shard`."""
        flags = ["--name", name, *self.reach(through, role), *arguments]
        self.others.append(spawn(self.folder / name, role, *flags, **options))
        return self.others[-1]

    def echo_worker(self, queue="default", slots=16, through=None):
        return self.participant(
            "worker", f"worker-{queue}", "--queue", queue, "--slots", slots, "--echo", through=through
        )

    def shard(self, name, *flags):
        """Starts a shard that counts stock, and waits until it has attached."""
        process = self.participant("shard", name, "--data", self.folder / name, *flags)
        until(f"the shard {name}", lambda: self.has_shard(name))
        return process

    def has_shard(self, name):
        return any(it["name"] == name and it["replica"] for it in self.replicas[0].read("/v1/shards")["shards"])
