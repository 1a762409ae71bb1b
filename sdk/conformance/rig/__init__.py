"""What the tests share."""

from .agent import Agent, Json
from .cluster import LEASE, Cluster
from .proxy import Proxy, Stream
from .sdks import AGENTS, BUILT, ROOT, WITH_SHARDS, Sdk
from .waiting import PATIENCE, until

__all__ = [
    "AGENTS",
    "BUILT",
    "LEASE",
    "PATIENCE",
    "ROOT",
    "WITH_SHARDS",
    "Agent",
    "Cluster",
    "Json",
    "Proxy",
    "Sdk",
    "Stream",
    "until",
]
