"""How to reach a cluster."""

import os
from collections.abc import Iterable

from ..credentials import Credentials
from .endpoints import is_address

_DEV_ENDPOINTS = "127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403,127.0.0.1:7404,127.0.0.1:7405"


class Options:
    """What a client and a worker are both given, checked and with its defaults."""

    def __init__(
        self,
        endpoints: str | Iterable[str] | None,
        cluster: str | None,
        credentials: Credentials | None,
        keepalive_timeout: float,
        fixed_endpoints: bool,
        zone: str | None,
    ) -> None:
        if endpoints is None:
            endpoints = os.environ.get("GAVEL_ENDPOINTS") or _DEV_ENDPOINTS
        if isinstance(endpoints, str):
            endpoints = endpoints.split(",")
        self.credentials = credentials or Credentials()
        has_tls = self.credentials._ca is not None
        self.endpoints = list({_address(endpoint, has_tls) for endpoint in endpoints})
        if not self.endpoints:
            raise ValueError("no endpoints were given; name at least one gateway or replica")
        self.fixed_endpoints = fixed_endpoints or os.environ.get("GAVEL_FIXED_ENDPOINTS") == "true"
        self.cluster = cluster or os.environ.get("GAVEL_CLUSTER", "")
        self.is_newcomer = True
        self.identity = 0
        self.least_lineage = 0
        # With fixed endpoints, it could not go where it was sent.
        self.zone = "" if self.fixed_endpoints else zone or os.environ.get("GAVEL_ZONE", "")
        self.keepalive_timeout = keepalive_timeout


def _address(endpoint: str, has_tls: bool) -> str:
    if endpoint.strip().startswith("https://") and not has_tls:
        raise ValueError(f"{endpoint!r} needs TLS; give the cluster's CA file")
    address = endpoint.strip().removeprefix("http://").removeprefix("https://")
    if not is_address(address):
        raise ValueError(f"{endpoint!r} is not an address; write it as host:port")
    return address
