"""While the token key is rotated, `token-keys.pem` has two keys. A tool that copies it begins it with a byte order
mark. The replica must read both keys, or keep its old files, so the old key's tokens stay good and the worker runs on.

The control copies it with Windows' line endings alone."""

from ..rig import Cluster, expect, gavel, need, until, within

CORES, SECONDS = 1, 8


def worker_stops_after_copy(beginning):
    with Cluster(1, is_secure=True) as cluster:
        (replica,), worker = cluster.replicas, cluster.echo_worker()
        until("a job to run", lambda: replica.submit("first", wait="finished")[1].get("state") == "succeeded")
        gavel("certs", "rotate", "token-key", "--authority", cluster.authority)
        keys = cluster.authority / replica.name / "token-keys.pem"
        copy = keys.with_suffix(".copy")
        copy.write_bytes(beginning + keys.read_bytes().replace(b"\n", b"\r\n"))
        copy.replace(keys)
        return within(4, lambda: worker.poll() is not None)


def test():
    need(not worker_stops_after_copy(b""), "the control's worker stopped")
    expect(not worker_stops_after_copy(b"\xef\xbb\xbf"), "the old key was taken for retired, and the worker stopped")
