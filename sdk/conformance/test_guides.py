"""Follows each guide as a new user would: saves every program, and types every command."""

import contextlib
import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

from rig import BUILT, ROOT, Cluster

BLOCK = re.compile(r"^```(\w*)\n(.*?)^```$", re.MULTILINE | re.DOTALL)


@pytest.mark.parametrize("language", ["python", "go", "typescript"])
def test_the_guide_is_true(language: str, cluster: Cluster, tmp_path: Path) -> None:
    blocks = BLOCK.findall((ROOT / f"docs/{language}.md").read_text())
    first_worker = next(text for kind, text in blocks if kind == language)
    assert len(first_worker.splitlines()) < 20

    script, expected = ["set -e"], []
    for kind, text in blocks:
        if kind == language:
            file = text.splitlines()[0].split()[1]
            script.append(f"mkdir -p $(dirname {file}); cat >{file} <<'END'\n{text}END")
        else:
            assert kind == "console"
            script += [line[2:] for line in text.splitlines() if line.startswith("$ ")]
            expected += [line for line in text.splitlines() if not line.startswith("$ ")]

    (tmp_path / "gavel").symlink_to(ROOT)
    (tmp_path / "shop").mkdir()
    env = os.environ | {"GAVEL_ENDPOINTS": ",".join(cluster.endpoints), "PATH": f"{BUILT}:{os.environ['PATH']}"}
    with (tmp_path / "printed").open("w") as printed:
        argv = ["bash", "-c", "\n".join(script)]
        shell = subprocess.Popen(argv, cwd=tmp_path / "shop", env=env, stdout=printed, start_new_session=True)
    try:
        status = shell.wait(600)  # It downloads and compiles.
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
    assert (status, (tmp_path / "printed").read_text().splitlines()) == (0, expected)
