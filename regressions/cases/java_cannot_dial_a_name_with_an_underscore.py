"""A Java client must connect to a host whose name has an underscore, as a Compose service's may.

The control is a name without one. It needs sdk/java/build.
"""

import os
import socket
import subprocess
import tempfile
from pathlib import Path

from ..rig import expect, need

CORES, SECONDS = 1, 10
JARS = Path(__file__).parents[2] / "sdk/java/conformance/target/dependency"
PROGRAM = """
    public class Caller {
      public static void main(String[] arguments) {
        new example.gavel.Client().withDeadline(java.time.Duration.ofMinutes(5)).getJob("none");
      }
    }
"""


def is_dialled(name: str, folder: Path, patience_s: float) -> bool:
    (hosts := folder / "hosts").write_text(f"127.0.0.1 {name}\n")
    (source := folder / "Caller.java").write_text(PROGRAM)
    options = ["-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", f"-Djdk.net.hosts.file={hosts}", "-cp", f"{JARS}/*"]
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(patience_s)
        env = {**os.environ, "GAVEL_ENDPOINTS": f"{name}:{server.getsockname()[1]}"}
        with subprocess.Popen(["java", *options, str(source)], env=env) as caller:
            try:
                server.accept()[0].close()
            except TimeoutError:
                return False
            finally:
                caller.kill()
    return True


def test() -> None:
    with tempfile.TemporaryDirectory() as folder:
        need(is_dialled("gavel1", Path(folder), 120), "the control's name was not dialled")
        expect(is_dialled("gavel_1", Path(folder), 8), "a name with an underscore was not dialled")
