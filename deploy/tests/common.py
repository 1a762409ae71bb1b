"""What these tests share. With GAVEL_RELEASE, a folder from scripts/release, they use its files."""

import os
import platform
import subprocess
import time
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
VERSION = tomllib.loads((ROOT / "Cargo.toml").read_text())["workspace"]["package"]["version"]
RELEASE = Path(os.environ["GAVEL_RELEASE"]) if "GAVEL_RELEASE" in os.environ else None
BUILT = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "debug/gavel"
GAVEL = RELEASE / f"gavel-{VERSION}-linux-{platform.machine()}" if RELEASE else BUILT


def attempt(*argv, **options):
    return subprocess.run(argv, text=True, capture_output=True, check=False, **options)


def run(*argv, **options):
    ran = attempt(*argv, **options)
    assert ran.returncode == 0, f"{argv}\n{ran.stdout}{ran.stderr}"
    return ran.stdout


def until(what, holds):
    deadline = time.monotonic() + 120
    while not holds():
        assert time.monotonic() < deadline, f"timed out waiting until {what}"
        time.sleep(0.1)
