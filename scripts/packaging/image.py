"""Wraps the static binary in an OCI image archive, with no container engine: image.py BINARY VERSION OUT."""

import gzip
import hashlib
import io
import json
import platform
import sys
import tarfile
from pathlib import Path

USER = 65532
DATA = "var/lib/gavel"
ARCHITECTURES = {"x86_64": "amd64", "aarch64": "arm64"}
MEDIA = "application/vnd.oci.image"


def tar(entries: dict[str, bytes | None]) -> bytes:
    """None makes a folder. No time is recorded, so the same binary gives the same image."""
    buffer = io.BytesIO()
    with tarfile.open(fileobj=buffer, mode="w") as archive:
        for name, content in entries.items():
            entry = tarfile.TarInfo(name)
            entry.type = tarfile.DIRTYPE if content is None else tarfile.REGTYPE
            entry.size = len(content or b"")
            entry.mode = 0o755 if content is None or "/bin/" in name else 0o644
            entry.uid = entry.gid = USER if name == DATA else 0
            archive.addfile(entry, io.BytesIO(content or b""))
    return buffer.getvalue()


def encode(value: object) -> bytes:
    return json.dumps(value).encode()


def digest(content: bytes) -> str:
    return f"sha256:{hashlib.sha256(content).hexdigest()}"


def path_of(blob: bytes) -> str:
    return f"blobs/{digest(blob).replace(':', '/')}"


def describe(kind: str, blob: bytes) -> dict[str, object]:
    return {"mediaType": f"{MEDIA}.{kind}", "digest": digest(blob), "size": len(blob)}


def image(binary: bytes, version: str) -> bytes:
    files = tar(
        {
            **dict.fromkeys(["etc", "usr", "usr/local", "usr/local/bin", "var", "var/lib", DATA]),
            "etc/passwd": f"gavel:x:{USER}:{USER}::/{DATA}:\n".encode(),
            "etc/group": f"gavel:x:{USER}:\n".encode(),
            "usr/local/bin/gavel": binary,
            "LICENSE": (Path(__file__).resolve().parents[2] / "LICENSE").read_bytes(),
        }
    )
    layer = gzip.compress(files, mtime=0)
    machine = {"os": "linux", "architecture": ARCHITECTURES[platform.machine()]}
    labels = {"title": "Gavel", "version": version, "licenses": "Apache-2.0"}
    how_to_run = {
        "User": f"{USER}:{USER}",
        "Entrypoint": ["/usr/local/bin/gavel"],
        "Cmd": ["--help"],
        "Env": ["PATH=/usr/local/bin"],
        "WorkingDir": f"/{DATA}",
        "ExposedPorts": {"7400/tcp": {}, "7401/tcp": {}, "7501/tcp": {}},
        "Labels": {f"org.opencontainers.image.{name}": value for name, value in labels.items()},
    }
    config = encode({**machine, "config": how_to_run, "rootfs": {"type": "layers", "diff_ids": [digest(files)]}})
    parts = {"config": describe("config.v1+json", config), "layers": [describe("layer.v1.tar+gzip", layer)]}
    manifest = encode({"schemaVersion": 2, "mediaType": f"{MEDIA}.manifest.v1+json", **parts})

    # A reserved host, so that an engine which lacks the image cannot pull a stranger's.
    tag = f"gavel.example/gavel:{version}"
    names = {"org.opencontainers.image.ref.name": version, "io.containerd.image.name": tag}
    listed = {**describe("manifest.v1+json", manifest), "platform": machine, "annotations": names}
    return tar(
        {
            "oci-layout": encode({"imageLayoutVersion": "1.0.0"}),
            "index.json": encode({"schemaVersion": 2, "mediaType": f"{MEDIA}.index.v1+json", "manifests": [listed]}),
            # `docker load` reads this, unless it keeps its images in containerd.
            "manifest.json": encode([{"Config": path_of(config), "RepoTags": [tag], "Layers": [path_of(layer)]}]),
            **dict.fromkeys(["blobs", "blobs/sha256"]),
            **{path_of(blob): blob for blob in (manifest, config, layer)},
        }
    )


if __name__ == "__main__":
    Path(sys.argv[3]).write_bytes(image(Path(sys.argv[1]).read_bytes(), sys.argv[2]))
