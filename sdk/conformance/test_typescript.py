"""What only the TypeScript SDK has to get right."""

import json
import os
import subprocess

import pytest

import gavel
from rig import LEASE, PATIENCE, ROOT, Cluster, Sdk


def run(cluster: Cluster, program: str) -> list[str]:
    """It must end by itself, with its client open."""
    header = 'import * as gavel from "gavel-sdk"; const client = new gavel.Client();'
    env = os.environ | {"GAVEL_ENDPOINTS": ",".join(cluster.endpoints)}
    argv = ["node", "--input-type=module", "--eval", header + program]
    return subprocess.check_output(argv, cwd=ROOT / "sdk/typescript", env=env, text=True, timeout=PATIENCE).splitlines()


@pytest.mark.usefixtures("short_lease")
@pytest.mark.parametrize("sdk", ["typescript"], indirect=True)
def test_a_handler_that_blocks_the_event_loop_keeps_its_lease(sdk: Sdk, control: gavel.Client, name: str) -> None:
    sdk.worker()
    order = {"do": "block", "delay_ms": 1500 * LEASE, "text": "done"}
    assert control.enqueue(name, order, at_most_once=True, wait="finished").state == "succeeded"


def test_what_would_be_lost_or_misread_is_refused(cluster: Cluster, control: gavel.Client, name: str) -> None:
    bad = ["payload: NaN", "payload: [new Map()]", "payload: 1n", "key: null", "key: 7", r'key: "\ud800"']
    bad += ["at_most_once: true", "delayMs: -1", "priority: 0.5", "maxAttempts: -1", "runAt: new Date(NaN)"]
    calls = [f'client.enqueue({{queue: "{name}", {option}}})' for option in bad]
    calls.append(f'client.enqueue({{queue: "{name}"}}, {{key: "in the wrong place"}})')
    calls.append(f'client.enqueue({{queue: "{name}"}}, {{signal: AbortSignal.abort()}})')
    program = "".join(f"console.log(await {call}.catch((e) => `${{e.name}} ${{e.code}}`));" for call in calls)
    assert run(cluster, program) == ["Refused invalid"] * len(calls)
    assert control.get_queue(name).ready == 0


def test_a_call_that_is_given_up_in_flight_has_an_unknown_outcome(cluster: Cluster, name: str) -> None:
    program = f"""
        const control = new AbortController();
        const waits = [control.signal, undefined].map((signal, n) =>
            client.enqueue({{queue: "{name}", key: `{name}-${{n}}`}}, {{wait: "finished", signal}}).catch((e) => e));
        await client.enqueue({{queue: "{name}"}});
        control.abort();
        console.log((await waits[0]).name);
        client.close();
        console.log((await waits[1]).name);
    """
    assert run(cluster, program) == ["OutcomeUnknown"] * 2


def test_bytes_come_back_unchanged_and_a_result_that_cannot_be_encoded_fails_no_job(
    cluster: Cluster, name: str
) -> None:
    program = f"""
        const echo = ({{payload}}) => (payload.bytes.length ? payload.bytes : new Set());
        const worker = new gavel.Worker({{handlers: {{{name}: echo}}}});
        const running = worker.run();
        const specs = [Buffer.from([0, 255]), undefined].map((payload) => ({{queue: "{name}", payload}}));
        const [bytes, dropped] = await client.enqueueMany(specs, {{wait: "finished"}});
        console.log(JSON.stringify([[...bytes.result.bytes], dropped.state, dropped.result.text().slice(0, 21)]));
        worker.shutdown();
        await running;
    """
    assert json.loads(run(cluster, program)[0]) == [[0, 255], "succeeded", "gavel: result dropped"]
