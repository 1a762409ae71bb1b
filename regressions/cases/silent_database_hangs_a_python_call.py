"""A database's process is paused just before a branch's commit. The call must end soon after its deadline of 4 s."""

import os
import signal
import threading
from typing import Any

import gavel
import psycopg

from ..rig import Cluster, expect, need
from ..rig.databases import open_for_branches, start_postgres, url

CORES, SECONDS = 1, 12


def test() -> None:
    start_postgres()
    cluster, is_paused = Cluster(1), threading.Event()
    open_for_branches(cluster, "shop")

    class Cursor(psycopg.Cursor[Any]):
        def execute(self, query: Any, *arguments: Any, **options: Any) -> Any:
            if "COMMIT PREPARED" in query:
                os.kill(self.connection.info.backend_pid, signal.SIGSTOP)
                is_paused.set()
            return super().execute(query, *arguments, **options)

    client, shop = gavel.Client(cluster.replicas[0].address), psycopg.connect(url("shop"), cursor_factory=Cursor)
    client.enqueue("default")  # So that the short deadline need not cover its connecting.
    call = threading.Thread(target=lambda: client.run_transaction(lambda tx: tx.join("shop", shop), deadline=4))
    call.daemon = True
    call.start()
    need(is_paused.wait(30), "the call did not get as far as its commit")
    call.join(10)
    expect(not call.is_alive(), "the call still waits for a silent database")
