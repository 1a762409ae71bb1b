"""What the tests share."""

from .agent import Agent, Json
from .cluster import LEASE, STEADY, Cluster
from .gateways import Gateways
from .proxy import GO_AWAY, Proxy, Stream, unavailable
from .sdks import AGENTS, BUILT, JAVA, ROOT, WITH_SHARDS, Sdk
from .waiting import PATIENCE, state_after, until

__all__ = [
    "AGENTS",
    "BUILT",
    "GO_AWAY",
    "JAVA",
    "LEASE",
    "PATIENCE",
    "ROOT",
    "STEADY",
    "WITH_SHARDS",
    "Agent",
    "Cluster",
    "Gateways",
    "Json",
    "Proxy",
    "Sdk",
    "Stream",
    "state_after",
    "unavailable",
    "until",
]
