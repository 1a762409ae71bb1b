"""Installs each SDK as docs/operating/install.md says, and has it commit an order and work its job."""

import json
import os
import shutil
import sys
from contextlib import closing
from pathlib import Path
from urllib.request import urlopen

import pytest
from common import GAVEL, RELEASE, ROOT, VERSION, run
from rig import Cluster

PROGRAMS = ROOT / "deploy/tests/programs"
MODULE = "gavel.example/gavel.git/sdk/go"
pytestmark = pytest.mark.parametrize("origin", ["git", pytest.param("package", marks=pytest.mark.release)])


@pytest.fixture
def places_an_order(tmp_path):
    def check(*argv):
        env = os.environ | {"GAVEL_ENDPOINTS": ",".join(cluster.endpoints)}
        assert run(*argv, env=env, timeout=120) == "shipped tea\n"
        nodes = json.loads((tmp_path / "dev/cluster.json").read_text())["nodes"]
        stock = [json.load(urlopen(f"{node['http']}/stock/tea")) for node in nodes if node["kind"] == "shard"]
        assert stock == [{"count": 3, "reserved": 0}] * 2

    with closing(Cluster(GAVEL, tmp_path)) as cluster:
        yield check


def test_python(origin, source, places_an_order):
    wheel = f"{RELEASE}/gavel_sdk-{VERSION}-py3-none-any.whl"
    run(sys.executable, "-m", "venv", "venv")
    run("venv/bin/pip", "install", f"git+file://{source}#subdirectory=sdk/python" if origin == "git" else wheel)
    installed = run("venv/bin/pip", "show", "--files", "gavel-sdk")
    assert [word for word in (f"Version: {VERSION}", "LICENSE", "py.typed") if word not in installed] == []
    places_an_order("venv/bin/python", shutil.copy(PROGRAMS / "order.py", "."))


def test_typescript(origin, source, places_an_order):
    packed = f"./gavel-sdk-{VERSION}.tgz"
    Path("package.json").write_text('{"type": "module"}')
    if origin == "git":
        run("npm", "pack", source / "sdk/typescript")
    else:
        shutil.copy(RELEASE / packed, ".")
    run("npm", "install", "--no-audit", packed)
    installed = Path("node_modules/gavel-sdk")
    assert [name for name in ("LICENSE", "dist/src/index.d.ts") if not (installed / name).exists()] == []
    places_an_order("node", shutil.copy(PROGRAMS / "order.js", "."))


def test_go(origin, source, places_an_order, tmp_path, monkeypatch):
    shutil.copy(PROGRAMS / "order.go", ".")
    run("go", "mod", "init", "shop")
    if origin == "git":
        monkeypatch.setenv("GIT_CONFIG_GLOBAL", str(tmp_path / "gitconfig"))
        monkeypatch.setenv("GOPRIVATE", "gavel.example")
        run("git", "config", "--global", f"url.file://{source}.insteadOf", "https://gavel.example/gavel")
        run("go", "get", f"{MODULE}@{run('git', 'rev-parse', 'HEAD', cwd=source).strip()}")
    else:
        run("go", "mod", "edit", "-replace", f"{MODULE}={source}/sdk/go")
    run("go", "mod", "tidy")
    run("go", "vet")
    run("go", "build")
    places_an_order("./shop")


@pytest.mark.release
def test_java(origin, source, places_an_order, tmp_path):
    """Maven starts with no repository, so that it cannot find an SDK that was installed earlier."""
    (tmp_path / "repository").mkdir()
    maven = ["mvn", "--batch-mode", "--quiet", f"-Dmaven.repo.local={tmp_path}/repository"]
    if origin == "git":
        run(*maven, "--file", source / "sdk/java", "-DskipTests", "install")
    else:
        run("tar", "-xf", RELEASE / f"gavel-sdk-{VERSION}-maven.tar.gz", "-C", "repository")
    sdk = f"<groupId>example.gavel</groupId><artifactId>gavel-sdk</artifactId><version>{VERSION}</version>"
    shop = "<modelVersion>4.0.0</modelVersion><groupId>shop</groupId><artifactId>shop</artifactId><version>1</version>"
    Path("pom.xml").write_text(f"<project>{shop}<dependencies><dependency>{sdk}</dependency></dependencies></project>")
    run(*maven, "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies", "-DoutputDirectory=lib")
    places_an_order("java", "-cp", "lib/*", shutil.copy(PROGRAMS / "Order.java", "."))


@pytest.mark.release
def test_rust(origin, source, places_an_order, tmp_path_factory, monkeypatch):
    target = tmp_path_factory.getbasetemp() / "target"
    monkeypatch.setenv("CARGO_TARGET_DIR", str(target))
    run("cargo", "init", "--name=shop")
    shutil.copy(PROGRAMS / "order.rs", "src/main.rs")
    run("cargo", "add", "gavel-sdk", f"--git=file://{source}" if origin == "git" else f"--path={source}/crates/sdk")
    run("cargo", "add", "tokio", "--features=full")
    run("cargo", "clippy", "--", "-D", "warnings")
    run("cargo", "build")
    places_an_order(target / "debug/shop")
