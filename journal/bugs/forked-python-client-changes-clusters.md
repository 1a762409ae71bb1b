# After a fork, a Python client can save work in another cluster

Found by a model testing the SDKs.

**How it shows.** A client is served by the live cluster, and its address then leads to a drill. The program forks, as a pre-fork server does to replace a child. The child's `enqueue` succeeds, and the live cluster reads the key as `not_found`. A cluster of another name is taken too.

**Promise.** [Drills](../../docs/operating/backups.md#drills): an SDK keeps to the identity that first served it until it is restarted. [Python](../../docs/guides/python.md): a client works after a fork.

**Cause.** `RemoteCaller` keeps the options that the client was made with (`sdk/python/src/gavel/client.py:82`), and the child's link is made from those (`_client_process.py:149`). The name, the identity and the learned addresses are only in `Link.onward`. By reading, the unanswered keys are dropped too, and all of these are lost again if the process that makes the calls dies.

**Control.** The parent's client refuses the drill when it has to connect again.

**Fix.** The client's own link is its memory. The process that makes its calls starts from that link's cluster, addresses and unanswered keys, and returns what it learns with each result. So a grandchild, or that process's successor, has them too.

**Cost.** Each result carries a few hundred more bytes between the two processes. If that process dies before its first answer, the lineage of its calls is not known.

**Test.** `forked_python_client_changes_clusters`.
