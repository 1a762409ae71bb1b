"""One stream to one live replica, which moves when that replica fails. It all runs on the SDK's own thread."""

from .link import Link
from .options import Options
from .stream import LARGEST_REQUEST

__all__ = ["LARGEST_REQUEST", "Link", "Options"]
