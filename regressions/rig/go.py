"""Programs on this tree's Go SDK."""

import shutil
from pathlib import Path

from ..marks import ROOT
from .processes import shell


def build_go(name: str, source: str) -> None:
    """Makes the program ./NAME."""
    sdk, module = ROOT / "sdk/go", "gavel.example/gavel.git/sdk/go"
    Path("main.go").write_text(source)
    requirements = (sdk / "go.mod").read_text().replace(f"module {module}", f"module {name}")
    Path("go.mod").write_text(f"{requirements}\nrequire {module} v0.0.0\nreplace {module} => {sdk}\n")
    shutil.copy(sdk / "go.sum", "go.sum")
    shell(f"go build -mod=mod -o {name} .")
