"""Wrong wall clocks, by libfaketime."""

from pathlib import Path

from .checks import need


def wrong_clock(ahead_s: float) -> dict[str, str]:
    """The environment of a process whose wall clock is wrong by so much. Its monotonic clock stays right."""
    library = need(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None), "libfaketime is not installed")
    return {
        "LD_PRELOAD": str(library),
        "FAKETIME": f"{ahead_s:+f}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }
