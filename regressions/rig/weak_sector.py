"""A read error that passes."""

from pathlib import Path

from .checks import need, within
from .cluster import Node
from .processes import shell

SOURCE = Path(__file__).with_suffix(".c")


def run_once_with_weak_sector(
    node: Node, failures: int, pattern: str = "log/*.log", block: int = 4, is_logged: bool = True
) -> None:
    """Starts a stopped replica while a sector of its last such file fails so many reads, and stops it again."""
    file, library = max(node.data.glob(pattern)).stat(), Path("weak_sector.so").resolve()
    sector = f"-DDEVICE={file.st_dev} -DINODE={file.st_ino} -DBLOCK={block}"
    shell(f"cc -shared -fPIC {sector} -DFAILURES={failures} -o {library} {SOURCE}")
    node.options["LD_PRELOAD"] = str(library)
    node.start()
    within(10, lambda: not node.is_running() or node.status().get("name"))
    node.kill()
    del node.options["LD_PRELOAD"]
    need(not is_logged or "Input/output error" in node.log(), "no read failed")
