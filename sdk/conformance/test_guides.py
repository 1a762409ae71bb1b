"""Follows each guide as a new user would: saves every program, and types every command."""

import contextlib
import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

from rig import BUILT, ROOT, Cluster
from rig.postgres import Postgres

BLOCK = re.compile(r"^```(\w*)\n(.*?)^```$", re.MULTILINE | re.DOTALL)


@pytest.mark.parametrize("language", ["python", "go", "typescript"])
def test_the_guide_is_true(language: str, cluster: Cluster, tmp_path: Path) -> None:
    blocks = BLOCK.findall((ROOT / f"docs/guides/{language}.md").read_text())
    first_worker = next(text for kind, text in blocks if kind == language)
    assert len(first_worker.splitlines()) < 20
    follow(blocks, [language], cluster, tmp_path, {})


def test_the_guide_to_java_is_true(tmp_path: Path) -> None:
    """It has a cluster of its own, since the guide to branches uses the same shards' names."""
    with (
        contextlib.closing(Postgres("fsync = off")) as server,
        contextlib.closing(Cluster(BUILT / "gavel", tmp_path)) as cluster,
    ):
        env = {"MAVEN_OPTS": "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC"}
        for database in "orders", "stock":
            server.sql(f"CREATE DATABASE {database}")
            env[f"{database.upper()}_DB"] = server.url(database)
            env[f"{database.upper()}_JDBC"] = f"jdbc:postgresql://127.0.0.1:{server.port}/{database}?user=postgres"
        kind, setup = BLOCK.findall((ROOT / "docs/guides/branches.md").read_text())[0]
        blocks = [(kind, f"{setup}$ disown -a\n"), *BLOCK.findall((ROOT / "docs/guides/java.md").read_text())]
        follow(blocks, ["java", "xml"], cluster, tmp_path, env)


def follow(
    blocks: list[tuple[str, str]], languages: list[str], cluster: Cluster, tmp_path: Path, more_env: dict[str, str]
) -> None:
    script, expected = ["set -e"], []
    for kind, text in blocks:
        if kind in languages:
            file = text.splitlines()[0].split()[1]
            script.append(f"mkdir -p $(dirname {file}); cat >{file} <<'END'\n{text}END")
        else:
            assert kind == "console"
            script += [line[2:] for line in text.splitlines() if line.startswith("$ ")]
            expected += [line for line in text.splitlines() if not line.startswith("$ ")]

    (tmp_path / "gavel").symlink_to(ROOT)
    (tmp_path / "shop").mkdir()
    env = os.environ | {"GAVEL_ENDPOINTS": ",".join(cluster.endpoints), "PATH": f"{BUILT}:{os.environ['PATH']}"}
    env |= more_env
    with (tmp_path / "printed").open("w") as printed:
        argv = ["bash", "-c", "\n".join(script)]
        shell = subprocess.Popen(argv, cwd=tmp_path / "shop", env=env, stdout=printed, start_new_session=True)
    try:
        status = shell.wait(600)  # It downloads and compiles.
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
    assert (status, (tmp_path / "printed").read_text().splitlines()) == (0, expected)
