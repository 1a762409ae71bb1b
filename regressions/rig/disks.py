"""Slow and damaged disks."""

import contextlib
import functools
from pathlib import Path

from .processes import shell

MIB = 1 << 20
SOURCE = Path(__file__).with_name("slow_disk.c")


@functools.cache
def _library():
    shell(f"cc -O1 -shared -fPIC -o slow_disk.so {SOURCE}")
    return str(Path("slow_disk.so").resolve())


def slow_disk_variables(data):
    """The environment of a replica whose disk `set_delay` can slow."""
    return {"LD_PRELOAD": _library()} | {f"{kind.upper()}_DELAY": f"{data}.{kind}" for kind in ("sync", "read", "scan")}


def set_delay(data, kind, milliseconds):
    draft = Path(f"{data}.draft")
    draft.write_text(str(int(milliseconds * 1000)))
    draft.replace(f"{data}.{kind}")


def mount(folder: Path, mib: int) -> Path:
    """Gives a new folder a file system of its own."""
    folder.mkdir()
    shell(f"mount -t tmpfs -o size={mib}m disk {folder}")
    return folder


def disk_mib(folder):
    blocks = 0
    for path in folder.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            blocks += path.stat().st_blocks
    return blocks * 512 // MIB


def flip_bit(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))
