"""The real SDKs, each driven as a process of its own through its agent. sdk/conformance/README.md describes those."""

import asyncio
import itertools
import json
import subprocess
import time

SDKS = ["rust", "go", "python"]
# An answer can carry a whole result, or a listing with its payloads.
LONGEST_LINE = 1 << 26


def build(checkout):
    """Installs the Python SDK and builds Go's agent, under target/. Cargo builds Rust's, beside `gavel`."""
    script = 'source sdk/tools.sh && go -C sdk/conformance/agents/go build -o "$tools/promises-agent"'
    subprocess.run(["bash", "-ec", script], cwd=checkout, check=True)


def program(options, sdk, role):
    tools = options.sdks / "target/sdk-tools"
    style = "asyncio" if role == "client" else "blocking"
    return {
        "rust": [(options.old_gavel or options.gavel).with_name("conformance-agent"), role],
        "go": [tools / "promises-agent", role],
        "python": [tools / "python/bin/python", options.sdks / "sdk/conformance/agents/python.py", style, role],
    }[sdk]


class Agent:
    """A client, a worker or a shard. It records each attempt that it starts, and its own end if nobody asked for that."""

    def __init__(self, site, sdk, name):
        self.site, self.sdk, self.name = site, sdk, name
        # `started` has, for each job, the times of its attempts.
        self.ids, self.waiting, self.started, self.may_exit = itertools.count(1), {}, {}, False
        # `on_start` is called with each attempt's key. A retry's handler is given the first job's, so `retries` says whose it is.
        self.on_start, self.retries = lambda key: None, {}

    async def start(self, argv, env):
        pipe = asyncio.subprocess.PIPE
        with open(self.site.out / f"{self.name}.log", "a") as log:
            self.process = await asyncio.create_subprocess_exec(
                *map(str, argv), env=env, stdin=pipe, stdout=pipe, stderr=log, limit=LONGEST_LINE
            )
        self.reader = asyncio.create_task(self._read())
        return self

    async def kill(self):
        self.may_exit = True
        if self.process.returncode is None:
            self.process.kill()
        await self.process.wait()

    async def ask(self, order):
        answer = self.waiting[id_ := next(self.ids)] = asyncio.get_running_loop().create_future()
        self.process.stdin.write(json.dumps(order | {"id": id_}).encode() + b"\n")
        return await answer

    async def _read(self):
        async for line in self.process.stdout:
            said = json.loads(line)
            if "started" in said:
                self.started.setdefault(said["started"], []).append(time.time())
                facts = {name: said[name] for name in ("attempt", "token", "epoch")}
                self.site.note(
                    "start", worker=self.name, key=self.retries.get(said["started"], said["started"]), **facts
                )
                self.on_start(said["started"])
            elif (answer := self.waiting.pop(said.get("id"), None)) and not answer.done():
                answer.set_result(said)
        self.site.note("exit", node=self.name, code=await self.process.wait(), expected=self.may_exit)
