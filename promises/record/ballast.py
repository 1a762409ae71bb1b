"""Fills a disk with another file, at one stroke.

Allocating a large file takes a while. A replica that saw its room shrink meanwhile would save a snapshot while it
still could, and so take room that the file was counting on. Hence the disk is larger until the file is whole.
"""

import os
import shutil
import subprocess
from pathlib import Path


def fill(disk: Path, free_bytes: int) -> Path:
    """Leaves that much room on a mounted tmpfs. Deleting the file that it returns gives the rest back."""
    ballast, size = disk / "ballast", shutil.disk_usage(disk).total

    def resize(size_bytes: int) -> None:
        subprocess.run(["mount", "-o", f"remount,size={size_bytes}", disk], check=True)

    resize(2 * size)
    with ballast.open("xb") as file:
        # The second pass, which is brief, allows for what the replica wrote or deleted during the first.
        for _ in range(2):
            length = ballast.stat().st_size + size - free_bytes - shutil.disk_usage(disk).used
            file.truncate(length)
            os.posix_fallocate(file.fileno(), 0, length)
    resize(size)
    return ballast
