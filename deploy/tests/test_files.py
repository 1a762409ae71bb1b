"""What can be checked of the packages and manifests without running a container."""

import json
import platform
import re
from pathlib import Path

import pytest
from common import GAVEL, RELEASE, ROOT, VERSION, attempt, run


def test_every_file_names_the_same_version():
    assert run("gavel", "--version") == f"gavel {VERSION}\n"
    pages = "docs/operating/install.md", "docs/operating/containers.md"
    for file in "deploy/compose.yaml", "deploy/helm/Chart.yaml", *pages:
        assert set(re.findall(r"(?<![\d.])\d+\.\d+\.\d+(?!\.?\d)", (ROOT / file).read_text())) == {VERSION}, file


def test_a_compose_folder_is_never_founded_twice():
    run(ROOT / "deploy/found-compose", "my cluster")
    assert len(list(Path("my cluster/data").glob("*/identity"))) == 3
    run("rm", "-r", "my cluster/data")
    again = attempt(ROOT / "deploy/found-compose", "my cluster")
    assert (again.returncode, "exists" in again.stderr, Path("my cluster/data").exists()) == (1, True, False)


def test_a_copy_of_a_compose_folder_does_not_hold_its_witnesses():
    run(ROOT / "deploy/found-compose", "my cluster")
    witnesses = Path(run("sh", "-c", '. ./.env && printf %s "$GAVEL_WITNESSES"', cwd="my cluster"))
    assert not witnesses.resolve().is_relative_to(Path("my cluster").resolve())
    assert sorted(it.name for it in witnesses.iterdir()) == ["replica-1", "replica-2", "replica-3"]


@pytest.mark.release
def test_the_checksums_cover_every_file():
    checked = run("sha256sum", "--check", "SHA256SUMS", cwd=RELEASE).splitlines()
    assert sorted(checked) == sorted(f"{file.name}: OK" for file in RELEASE.glob(f"*{VERSION}*"))


@pytest.mark.release
def test_the_binary_is_static_and_stripped():
    sections = run("readelf", "--sections", "--dynamic", "--wide", GAVEL)
    assert [word for word in (".text", ".interp", "NEEDED", ".symtab", ".debug_info") if word in sections] == [".text"]


@pytest.mark.release
def test_looking_up_a_name_loads_none_of_the_machines_libraries():
    Path("nsswitch.conf").write_text("hosts: myhostname resolve files\n")
    look_up = "strace -f -e trace=openat -o opened gavel cluster status --endpoints localhost:1 --timeout 1s"
    attempt("unshare", "--mount", "sh", "-c", f"mount --bind nsswitch.conf /etc/nsswitch.conf && {look_up}")
    opened = Path("opened").read_text()
    assert ("/etc/hosts" in opened, "libnss" in opened) == (True, False)


@pytest.mark.release
@pytest.mark.parametrize("kind", ["oci-archive", "docker-archive"])
def test_the_image_can_be_copied(kind):
    run("skopeo", "copy", f"{kind}:{RELEASE}/gavel-{VERSION}-image-{platform.machine()}.tar", "dir:copy")
    assert json.loads(run("skopeo", "inspect", "dir:copy"))["Labels"]["org.opencontainers.image.version"] == VERSION
