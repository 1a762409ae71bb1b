"""What only Rust's worker has: handlers that share the threads of the program's runtime. The agent's has two."""

import signal
from pathlib import Path

import pytest

import gavel
from rig import Proxy, Sdk, until
from test_endings import endings

pytestmark = pytest.mark.parametrize("sdk", ["rust"], indirect=True)


def test_handlers_block_side_by_side_and_a_job_that_gets_no_thread_is_not_started(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str, tmp_path: Path
) -> None:
    sdk.env["GRACE_MS"] = "50"
    gate = tmp_path / "gate"
    order = {"text": "", "gate": str(gate), "blocks": True}
    keys = [control.enqueue(name, order, at_most_once=True).key for _ in range(5)]
    worker = sdk.worker()
    until("two handlers run at once", lambda: len(worker.said("started")) == 2)
    worker.process.send_signal(signal.SIGTERM)
    until("the rest are given back", lambda: endings(proxy) == ["not_started"] * 3)

    gate.touch()
    assert worker.exit() == "shutdown" and sorted(worker.said("started")) == sorted(keys[:2])
    assert [control.get_job(key).state for key in keys] == ["succeeded"] * 2 + ["waiting"] * 3
