"""Words that machines leave for each other, as the results of jobs."""

import asyncio
import random
import time


class Signals:
    def __init__(self, site, client, replicas):
        self.site, self.client, self.replicas = site, client, replicas

    async def post(self, name, text="-"):
        body = {"queue": "probes", "payload": f"0 0 {text}"}
        for _ in range(100):
            answer = await self.client.call("submit", "job", f"signal-{name}", self._replica(), "http", body)
            if answer["code"] == "ok":
                return
            await asyncio.sleep(0.2)

    async def wait_for(self, name, deadline=float("inf")):
        while time.time() < deadline:
            job = await self.client.look(self._replica(), f"/v1/jobs/signal-{name}")
            if job and job["result"]:
                return job["result"]["payload"].split()[2]
            await asyncio.sleep(0.1)
        return None

    async def wait_for_all(self, name, patience_s):
        deadline = time.time() + patience_s
        for machine in range(len(self.site.hosts)):
            await self.wait_for(f"{name}-{machine}", deadline)

    async def meet(self, name, patience_s):
        await self.post(f"{name}-{self.site.index}")
        await self.wait_for_all(name, patience_s)

    def _replica(self):
        return random.choice(self.replicas)
