"""The SDKs under test. sdk/test builds their agents."""

import os
import sys
from pathlib import Path

from .agent import Agent
from .proxy import Proxy

ROOT = Path(__file__).parents[3]
BUILT = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "debug"

JARS = ROOT / "sdk/java/conformance/target"
# These programs are brief, so starting soon matters more than running fast.
JAVA = ["java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData", "-Xlog:disable"]
JAVA += [f"-XX:SharedArchiveFile={JARS}/classes.jsa", "-cp", f"{JARS}/conformance.jar:{JARS}/dependency/*"]

AGENTS = {
    "rust": [str(BUILT / "conformance-agent")],
    "go": [str(ROOT / "target/sdk-tools/go-agent")],
    "python-blocking": [sys.executable, str(ROOT / "sdk/conformance/agents/python.py"), "blocking"],
    "python-asyncio": [sys.executable, str(ROOT / "sdk/conformance/agents/python.py"), "asyncio"],
    "typescript": ["node", str(ROOT / "sdk/typescript/dist/conformance/agent.js")],
    "java": [*JAVA, "example.gavel.conformance.Agent"],
}
WITH_SHARDS = ["rust", "go"]


class Sdk:
    """Starts the agents of one test. They go through the proxy alone, unless they are given endpoints."""

    def __init__(self, language: str, proxy: Proxy, name: str, directory: Path) -> None:
        self.language, self._proxy, self._name, self._directory = language, proxy, name, directory
        self.agents: list[Agent] = []
        self.learns = True
        """Whether those that are given endpoints may learn others."""
        self.keepalive_timeout: float | None = 4.0
        """For those that go through the proxy. It is so long that a slow machine moves no stream. None: the default."""
        self.env: dict[str, str] = {}
        """For the agents that are started from now on."""
        self.launcher: list[str] = []
        """A command that those are run under."""

    def client(self, endpoints: list[str] | None = None, cluster: str | None = None) -> Agent:
        return self._start([*AGENTS[self.language], "client"], endpoints, cluster)

    def worker(self, name: str = "worker", endpoints: list[str] | None = None, cluster: str | None = None) -> Agent:
        """It serves the queue that has the test's name."""
        return self._start([*AGENTS[self.language], "worker", f"{self._name}-{name}", self._name], endpoints, cluster)

    def shard(self, *flags: str, name: str = "", disk: str = "disk", endpoints: list[str] | None = None) -> Agent:
        """It has the test's name by default. An SDK that has no shard library borrows that of Go."""
        (self._directory / disk).mkdir(exist_ok=True)
        agent = AGENTS[self.language if self.language in WITH_SHARDS else "go"]
        return self._start([*agent, "shard", name or self._name, str(self._directory / disk), *flags], endpoints, None)

    def _is_proxy(self, endpoint: str) -> bool:
        return endpoint.replace("localhost", "127.0.0.1") in self._proxy.endpoints

    def _start(self, argv: list[str], endpoints: list[str] | None, cluster: str | None) -> Agent:
        output = self._directory / f"agent-{len(self.agents)}.jsonl"
        learns = endpoints is not None and self.learns
        endpoints = endpoints or self._proxy.endpoints
        env = dict(self.env)
        if self.keepalive_timeout and all(map(self._is_proxy, endpoints)):
            env["KEEPALIVE_TIMEOUT_MS"] = str(int(1000 * self.keepalive_timeout))
        self.agents.append(Agent([*self.launcher, *argv], endpoints, cluster, learns, output, env))
        return self.agents[-1]
