"""Builds the workspace and its tests, and says when each target is ready, so that work on it can begin.

Tests are then run as programs, and not through cargo, which would lock the target folder and check it for each.
"""

import json
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from .jobs import LOGS

# Always the whole workspace with its tests. Anything less gives the dependencies other features, and so rebuilds them.
COMMAND = ["cargo", "build", "--workspace", "--locked", "--bins", "--tests"]
# A line for each test program that is ready.
PROGRAMS = LOGS / "programs.jsonl"


@dataclass(frozen=True)
class Program:
    package: Path
    name: str
    # Whether it is in tests/, and not the unit tests of a library or a binary.
    is_integration: bool
    path: str


def programs() -> list[Program]:
    # The last line may still be on its way.
    lines = PROGRAMS.read_text().split("\n")[:-1]
    return [
        Program(
            Path(it["manifest_path"]).parent, it["target"]["name"], "test" in it["target"]["kind"], it["executable"]
        )
        for it in map(json.loads, lines)
    ]


def main() -> int:
    began, dependencies_s = time.monotonic(), 0.0
    cargo = subprocess.Popen([*COMMAND, "--message-format=json-render-diagnostics"], stdout=subprocess.PIPE, text=True)
    assert cargo.stdout
    with PROGRAMS.open("w", buffering=1) as listing:
        for line in cargo.stdout:
            message, elapsed_s = json.loads(line), time.monotonic() - began
            if message["reason"] != "compiler-artifact" or "custom-build" in message["target"]["kind"]:
                continue
            if not message["package_id"].startswith("path+"):
                dependencies_s = elapsed_s
                continue
            if is_test := message["profile"]["test"]:
                listing.write(line)
            print(f"built {'test-' * is_test}{message['target']['name']} after {elapsed_s:.0f} s", flush=True)
    print(f"built dependencies after {dependencies_s:.0f} s")
    return cargo.wait()


if __name__ == "__main__":
    sys.exit(main())
