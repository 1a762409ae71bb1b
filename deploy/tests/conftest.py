import os

import pytest
from common import GAVEL, RELEASE, ROOT, VERSION, run


@pytest.fixture(autouse=True)
def users_folder(tmp_path, monkeypatch):
    """Each test runs outside the checkout, with `gavel` on its PATH."""
    (tmp_path / "bin").mkdir()
    (tmp_path / "bin/gavel").symlink_to(GAVEL)
    monkeypatch.setenv("PATH", str(tmp_path / "bin"), prepend=os.pathsep)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.chdir(tmp_path)


@pytest.fixture(scope="session")
def source(tmp_path_factory):
    """A copy of the source, which is also a git repository."""
    folder = tmp_path_factory.mktemp("source")
    if RELEASE:
        run("tar", "-xf", RELEASE / f"gavel-{VERSION}-source.tar.gz", "--strip-components=1", cwd=folder)
    else:
        files = run("git", "ls-files", "--cached", "--others", "--exclude-standard", cwd=ROOT).splitlines()
        run("cp", "--parents", "-P", *(name for name in files if (ROOT / name).exists()), folder, cwd=ROOT)
    git = ["git", "-c", "user.name=test", "-c", "user.email=test@gavel.example", "-c", "commit.gpgsign=false"]
    for command in ["init"], ["add", "."], ["commit", "-m", "The source"]:
        run(*git, *command, cwd=folder)
    return folder
