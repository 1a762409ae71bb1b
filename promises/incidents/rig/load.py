"""An incident's programs: two shards, and a client and a worker on each SDK. They keep working whatever happens."""

import asyncio
import itertools
import json
import os
import time
from contextlib import asynccontextmanager

from ...record import ending, nodes
from ...record.load import Work, part, timed_key
from ...record.site import CLUSTER, command
from ...wire.http import Http
from . import network, sdks
from .scene import need, until
from .sdks import SDKS

SHARDS = ["shard-0", "shard-1"]
KEYS_PER_S, MOST_IN_FLIGHT, DEADLINE_S = 5, 150, 20
# More than fits in one packet.
PADDING = "x" * 2000
LARGEST_PADDING = "x" * ((1 << 20) - 200)
METHODS = {
    ("submit", "transaction"): "transact",
    ("get", "transaction"): "get_transaction",
    ("submit", "job"): "enqueue",
    ("get", "job"): "get_job",
    ("cancel", "job"): "cancel_job",
}
# What each exit code of a command says of its request.
EXIT_CODES = {6: "no_quorum", 7: "outcome_unknown"}
# What every SDK and HTTP say alike.
KEPT = "state", "duplicate", "applied", "attempts"


def queue_of(sdk, n=0):
    """Each of the load's workers has a queue to itself."""
    return f"worker-{sdk}-{n}"


class Load:
    def __init__(self, cluster):
        self.cluster, self.site, self.rng = cluster, cluster.site, cluster.site.rng
        self.serials, self.works, self.saved, self.tasks = itertools.count(), [], [], set()
        self.clients, self.pacer, self.uses_timed_keys = {}, None, True
        self.connections, self.owes_ends, self.turns = 1, False, {sdk: itertools.count() for sdk in SDKS}
        # The transaction of each job that came in one. Set if an incident ends with a shard that can never serve again.
        self.parents, self.leaves_work_open = {}, False
        # A job that names this file runs until it exists.
        self.gate = self.site.data / "gate"

    async def start(self, pinned=False, workers_each=1):
        """Pinned clients and workers are given only the cluster's `door`, and learn the other endpoints there."""
        given = [self.cluster.door] if pinned else None
        for name in SHARDS:
            await self.shard(name).start()
        self.clients = {sdk: await self.client(sdk, given=given) for sdk in SDKS}
        places = list(itertools.product(SDKS, range(workers_each)))
        workers = [await self.worker(sdk, queue_of(sdk, n), given=given) for sdk, n in places]
        await self.await_shards(*SHARDS)
        # Each worker is in the middle of a job throughout, so that a lease that it loses shows.
        await asyncio.gather(*(self.hold(worker, at_most_once=True) for worker in workers))
        self._resume()
        await asyncio.sleep(1.5)

    async def start_everywhere(self):
        """Has programs on every gateway, whichever is harmed later. New work is owed its end in time, and not only its save."""
        self.connections, self.owes_ends = 5, True
        await self.start(workers_each=3)

    async def stop(self):
        """Begins no more, lets the long jobs end, and waits for the answers that are due."""
        if self.pacer:
            self.pacer.cancel()
        self.gate.touch()
        await asyncio.gather(*self.tasks)

    @asynccontextmanager
    async def at_rest(self):
        """All earlier work has finished, so that a restore from a backup that is taken here owes every answer."""
        await self.stop()
        await ending.each(((work,) for work in self.saved), self.await_end, 32)
        yield
        # A restored cluster may refuse timed keys for a while, since the lost one could have run them.
        self.uses_timed_keys = False
        self._resume()
        await asyncio.sleep(2)

    async def rest(self, seconds: float) -> None:
        """Begins no new work for that long."""
        self.pacer.cancel()
        await asyncio.sleep(seconds)
        self._resume()

    def shard(self, name, *flags, machine=network.PROGRAMS):
        self.site.machines[name] = machine
        self.cluster.client.http[name] = Http(self.site.address(name))
        shard = self.cluster.nodes[name] = nodes.stock_shard(self.site, name)
        shard.argv = [*network.enter(machine), *shard.argv, *flags]
        return shard

    async def accept_loss(self, name: str) -> None:
        """Starts a shard that has lost data, and then again with the word that its quarantine asks for."""
        refused = self.shard(name)
        refused.may_exit = True
        await refused.start()
        await need("the shard to be turned away", lambda: not refused.running)
        word = (self.site.out / f"{name}.log").read_text().split("--accept-data-loss ")[-1].split()[0]
        await self.shard(name, "--accept-data-loss", word).start()

    async def await_shards(self, *names, patience_s=20):
        async def have_joined():
            listing = await self.cluster.client.look(self.cluster.members[0], "/v1/shards") or {"shards": []}
            return set(names) <= {shard["name"] for shard in listing["shards"] if not shard["quarantined"]}

        await need("the shards to join", have_joined, patience_s)

    def client(self, sdk, **options):
        return self._agent(sdk, "client", f"client-{sdk}-{next(self.serials)}", [], **options)

    async def worker(self, sdk, queue, **options):
        name = f"worker-{sdk}-{next(self.serials)}"
        worker = await self._agent(sdk, "worker", name, [name, queue], **options)
        worker.queue, worker.on_start = queue, self._look_for_rows
        return worker

    def program(self, name, queue, script, *flags):
        """A `gavel worker` that runs a line of shell, and has not been started."""
        argv = [self.site.options.gavel, "worker", "--name", name, "--queue", queue, *flags]
        argv += [*self.site.reach("worker", self.site.endpoints), "--", "sh", "-c", script]
        return nodes.Node(self.site, name, argv)

    def _look_for_rows(self, key):
        """Reads what the handler of a transaction's job would."""
        if parent := self.parents.get(key):
            for shard in parent.stock_shards:
                self.spawn(self.cluster.client.read_stock(shard, parent.key, for_job=key))

    def sdk_shard(self, sdk):
        name = f"shard-{sdk}"
        (self.site.disk / name).mkdir(exist_ok=True)
        return self._agent(sdk, "shard", name, [name, self.site.disk / name])

    async def _agent(
        self, sdk, role, name, arguments, given=None, machine=network.PROGRAMS, token=None, fixed=False, named=True
    ):
        site = self.site
        env = {name: value for name, value in os.environ.items() if not name.startswith("GAVEL_")}
        env |= {"GAVEL_ENDPOINTS": ",".join(map(site.listen, given or site.endpoints))}
        env |= {"GAVEL_CLUSTER": CLUSTER} if named else {}
        env |= {"GAVEL_FIXED_ENDPOINTS": "true"} if fixed else {}
        env |= {"GAVEL_ZONE": self.cluster.zones[sdk]} if sdk in self.cluster.zones else {}
        if site.credentials:
            env["GAVEL_CA_FILE"] = str(site.credentials / "ca.pem")
            env["GAVEL_TOKEN_FILE"] = str(site.credentials / f"{token or role}.token")
        argv = [*network.enter(machine), *sdks.program(site.options, sdk, role), *arguments]
        return await sdks.Agent(site, sdk, name).start(argv, env)

    def new_key(self):
        return f"k{next(self.serials)}"

    def job(self, queue=None, key=None, may_fail=False, sound=False, declared=True, payload=None, **options):
        """`may_fail` says that the incident itself harms its worker or its attempts. If it is `sound`, it must succeed even so.
        One that is not `declared` is not judged."""
        options["queue"] = queue or queue_of(self.rng.choice(SDKS))
        work = Work("job", key or self.new_key(), options | {"payload": {"text": ""} | (payload or {})})
        return self._declare(work, may_fail=may_fail or sound, sound=sound, **options) if declared else work

    def transaction(self, shards=SHARDS, key=None, declared=True, **options):
        key = key or self.new_key()
        stock_shards = [shard for shard in shards if shard in self.site.stock_shards]
        work = Work("transaction", key, {"parts": [part(shard, key, 1) for shard in shards]} | options, stock_shards)
        return self._declare(work, shards=shards) if declared else work

    def transaction_with_job(self, shards=SHARDS, queue=None, may_fail=False, **options):
        work, queue = self.transaction(shards, **options), queue or queue_of(self.rng.choice(SDKS))
        job = Work("job", f"{work.key}.job-0", {"queue": queue, "payload": {"text": ""}})
        work.body["jobs"], self.parents[job.key] = [job.body], work
        return work, self._declare(job, may_fail=may_fail, parent=work.key, queue=queue)

    def _declare(self, work, **facts):
        self.works.append(work)
        self.site.note("work", noun=work.noun, key=work.key, **facts)
        return work

    async def call(self, verb, work, wait="saved", client=None, deadline_s=DEADLINE_S, connection=0, **labels):
        """One call of an SDK, with all of its own retries. Each `connection` of a client is made at its first use."""
        client, began = client or self.clients[self.rng.choice(SDKS)], time.time()
        order = {"do": METHODS[verb, work.noun], "key": work.spelt or work.key, "deadline_ms": int(deadline_s * 1000)}
        order |= {"client": connection} | (work.body if verb == "submit" else {})
        order |= {} if verb == "cancel" else {"wait": wait}
        try:
            answer = await asyncio.wait_for(client.ask(order), deadline_s + 5)
        except TimeoutError:
            answer = {"code": "unanswered"}
        if answer.get("kind") == "unknown":
            answer["code"] = "outcome_unknown"
        return self.note_call(verb, work, client.name, client.sdk, began, answer, deadline_s=deadline_s, **labels)

    def read_at(self, replica, work, **labels):
        """One read over HTTP, since an SDK would not stay with a replica that is in trouble."""
        return self._over_http("get", replica, work, **labels)

    def try_at(self, endpoint, work, **labels):
        """One try of a submission, likewise."""
        return self._over_http("submit", endpoint, work, **labels)

    async def _over_http(self, verb, endpoint, work, timeout=5, token=None, **labels):
        client, began, path = self.cluster.client, time.time(), f"/v1/{work.noun}s/{work.spelt or work.key}"
        request = ("GET", path) if verb == "get" else ("PUT", f"{path}?wait=saved", json.dumps(work.body).encode())
        try:
            _, answer = await client.http[endpoint].request(*request, token=token or client.token, timeout=timeout)
        except (OSError, EOFError):
            answer = {"code": "unanswered"}
        return self.note_call(verb, work, endpoint, "http", began, answer, **labels)

    async def ask(self, method, path, body=None, endpoint=None, token=None):
        """One request over HTTP that no key's history has a place for. A refusal has a `code`."""
        client, content = self.cluster.client, body and json.dumps(body).encode()
        try:
            http = client.http[endpoint or self.rng.choice(self.site.endpoints)]
            return (await http.request(method, path, content, token or client.token))[1]
        except (OSError, EOFError):
            return {"code": "unanswered"}

    async def listed(self, state, replica):
        listing = await need("a list", lambda: self.cluster.client.look(replica, f"/v1/jobs?state={state}&limit=200"))
        return {job["key"] for job in listing["jobs"]}

    async def submit_by_command(self, work, argv, timeout_s):
        """Runs a command that submits that work."""
        site, began = self.site, time.time()
        argv = [*argv, "--timeout", f"{timeout_s}s", "--json", *site.reach("client", site.endpoints)]
        code, output = await command(site.options.gavel, *argv, check=False)
        answer = json.loads(output) if code == 0 else {"code": EXIT_CODES.get(code, f"exit {code}")}
        return self.note_call("submit", work, "command", "command", began, answer, deadline_s=timeout_s)

    async def read_latest_at(self, replica):
        await asyncio.gather(*(self.read_at(replica, work) for work in self.saved[-20:]))

    def note_call(self, verb, work, endpoint, via, began, answer, **labels):
        facts = {"code": answer.get("code", "ok")} | {name: answer[name] for name in KEPT if name in answer}
        where = {"endpoint": endpoint, "via": via}
        self.site.note("call", verb=verb, key=work.key, began=began, amount=1, **where, **facts, **labels)
        return facts

    def await_end(self, work, **options):
        return self.call("get", work, "finished" if work.noun == "job" else "applied", **options)

    async def hold(self, worker, **options):
        """Gives a worker a job that runs until the load stops."""
        work = self.job(worker.queue, payload={"gate": str(self.gate)}, **options)
        await self.call("submit", work)
        await need(f"{worker.name} to start a job", lambda: work.key in worker.started)
        self.saved.append(work)
        return work

    async def fill(self, count, size):
        """Runs jobs with large results, so that the log and the key store grow."""

        async def run():
            key = timed_key(time.time(), self.rng)
            await self.call("submit", self.job(key=key, payload={"text": "x" * size}), "finished")

        await ending.each([()] * count, run, 8)

    async def has_state(self, work, states, patience_s):
        async def has():
            return (await self.call("get", work, deadline_s=5)).get("state") in states

        return await until(has, patience_s)

    async def is_freed(self, job: Work, patience_s: float) -> bool:
        """Whether a dead worker's job comes to wait for another in that time. It is then cancelled, since none will come."""
        is_waiting: bool = await self.has_state(job, ["waiting"], patience_s)
        self.spawn(self.call("cancel", job))
        return is_waiting

    def spawn(self, calls):
        """Runs them meanwhile. `stop` waits for them."""
        self.tasks.add(task := asyncio.create_task(calls))
        task.add_done_callback(self.tasks.discard)

    def _resume(self):
        self.pacer = asyncio.create_task(self._pace())

    async def _pace(self):
        for sdk in itertools.cycle(SDKS):
            await asyncio.sleep(1 / KEYS_PER_S / len(SDKS))
            if len(self.tasks) < MOST_IN_FLIGHT:
                self.spawn(self._one_key(self.clients[sdk]))

    async def _one_key(self, client):
        """Saves new work, and then repeats or reads some old work through any SDK."""
        rng = self.rng
        key = timed_key(time.time(), rng) if self.uses_timed_keys and rng.random() < 0.3 else None
        if rng.random() < 0.5:
            work = self.transaction(key=key)
        else:
            work = self.job(key=key, payload={"padding": PADDING}, at_most_once=rng.random() < 0.5)
        route = {"client": client, "connection": next(self.turns[client.sdk]) % self.connections}
        if (await self.call("submit", work, owed=True, **route))["code"] == "ok":
            self.saved.append(work)
            if self.owes_ends:
                await self.await_end(work, end_owed_since=work.began, **route)
            await self.call(rng.choice(["submit", "get"]), rng.choice(self.saved[-50:]))
