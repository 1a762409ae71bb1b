"""One stream to one gateway at a time, which moves when another would serve it better.

It all runs on the SDK's own thread.
"""

from .link import Link
from .options import Options
from .stream import LARGEST_REQUEST

__all__ = ["LARGEST_REQUEST", "Link", "Options"]
