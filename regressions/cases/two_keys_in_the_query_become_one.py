"""Two jobs are submitted with different keys in the query, which are Latin-1 and not UTF-8.

Each must be refused, as it is in the path, or saved as a job of its own. The control is the same two keys in UTF-8.
"""

from urllib.parse import quote

from ..rig import Cluster, expect, need

CORES, SECONDS = 1, 2


def test():
    (node,) = Cluster(1).replicas

    def acknowledged_and_saved(encoding):
        paths = [f"/v1/jobs/-?key={quote(key, encoding=encoding)}" for key in ("müller", "möller")]
        statuses = [node.call("PUT", path, {"queue": encoding, "payload": None})[0] for path in paths]
        return statuses.count(200), len(node.read(f"/v1/jobs?state=waiting&queue={encoding}")["jobs"])

    need(acknowledged_and_saved("utf-8") == (2, 2), "the control's jobs were not saved")
    acknowledged, saved = acknowledged_and_saved("latin-1")
    expect(acknowledged == saved, f"{acknowledged} keys were acknowledged, and {saved} saved")
