"""A TypeScript handler returns a library's object that does its work only when told to. Its job must not succeed.

The control returns the method that would have told it.
"""

import subprocess
from pathlib import Path

from ..rig import Cluster, expect, need

CORES, SECONDS = 1, 3
SDK = Path(__file__).parents[2] / "sdk/typescript/dist/src/index.js"
WORKER = """
    const { Worker } = await import(process.argv[1]);
    class Update { execute() {} }
    const handler = ({ key }) => (key === "control" ? new Update().execute : new Update());
    await new Worker({ endpoints: [process.argv[2]], handlers: { default: handler } }).run();
"""


def test() -> None:
    (node,) = Cluster(1).replicas
    subprocess.Popen(["node", "--input-type=module", "--eval", WORKER, SDK.as_uri(), node.address])
    control, job = (node.submit(key, wait="finished")[1] for key in ("control", "lazy"))
    need(control["state"] == "failed", f"the control's job is {control}")
    expect(job["state"] != "succeeded", "a job succeeded with its work undone")
