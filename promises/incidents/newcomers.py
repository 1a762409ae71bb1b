"""More connections from the real SDKs than embedded gateways let in."""

import asyncio
import time

from ..check.admission import cause_of_refusal
from ..check.timing import REFUSE_S
from ..plan import CROWD, MOST_EMBEDDED_STREAMS
from .rig import failovers
from .rig.cluster import Cluster
from .rig.load import Load
from .rig.sdks import Agent

# Replicas learn each other's counts a little late, and the load has a few streams of its own.
SLACK = MOST_EMBEDDED_STREAMS // 10


async def sdks_meet_the_limit(cluster: Cluster, load: Load) -> None:
    """They come within two seconds. Those that are let in stay in as leaders fail. Standalone gateways take all."""
    site = cluster.site
    await cluster.found()
    await load.start()
    # One that names its cluster is never refused.
    clients = [await load.client(sdk, named=False) for sdk in ["go", "rust"] * 3]
    clients = [*clients * 8, await load.client("python", named=False)]
    known = load.saved[0]
    await asyncio.gather(*(load.call("get", known, client=client) for client in set(clients)))

    async def come(client: Agent, connection: int) -> bool:
        await asyncio.sleep(load.rng.uniform(0, 2))
        began = time.time()
        answer = await client.ask({"do": "get_job", "key": known.key, "client": connection, "deadline_ms": 10_000})
        code, seconds = cause_of_refusal(answer.get("code", "ok"), answer.get("message", "")), time.time() - began
        found = "late" if code == "stream_limit" and seconds > REFUSE_S else code
        site.trial("newcomers", f"the answer on {client.sdk}, after {seconds:.2f} s", found, "ok", "stream_limit")
        return code == "ok"

    places = [(clients[n % len(clients)], n + 1) for n in range(CROWD)]
    answers = await asyncio.gather(*(come(*place) for place in places))
    inside = [place for place, is_in in zip(places, answers, strict=True) if is_in]
    is_kept = len(inside) == CROWD if site.gateways else abs(len(inside) - MOST_EMBEDDED_STREAMS) <= SLACK
    site.trial("newcomers", f"{len(inside)} were let in", is_kept, True)
    for harm in failovers.HARMS:
        # Every connection submits. They share keys, so that there are not too many to read back.
        jobs = [load.job() for _ in range(300)]
        calls = (load.call("submit", load.rng.choice(jobs), client=each, connection=n, owed=True) for each, n in inside)
        await failovers.amid(cluster, harm, *calls)


INCIDENTS = [sdks_meet_the_limit]
