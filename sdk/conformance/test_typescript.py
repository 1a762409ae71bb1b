"""What only the TypeScript SDK has to get right."""

import json
import os
import signal
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

import gavel
from rig import LEASE, PATIENCE, ROOT, Agent, Cluster, Proxy, state_after, until

SDK = (ROOT / "sdk/typescript/dist/src/index.js").as_uri()
PROTOBUF = (ROOT / "sdk/typescript/node_modules/@bufbuild/protobuf/dist/esm/index.js").as_uri()
HEADER = f"""
    import * as gavel from "{SDK}";
    import {{ existsSync, writeSync }} from "node:fs";
    import {{ setTimeout as sleep }} from "node:timers/promises";
    const client = new gavel.Client();
    const say = (event) => writeSync(1, JSON.stringify(event) + "\\n");
    const blockUntil = (gate) => {{
        while (!existsSync(gate)) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 10);
    }};
"""
Start = Callable[..., Agent]


def run(program: str, cluster: Cluster | None = None) -> list[str]:
    """It must end by itself, with its client open."""
    env = os.environ | {"GAVEL_ENDPOINTS": ",".join(cluster.endpoints) if cluster else "127.0.0.1:1"}
    argv = ["node", "--input-type=module", "--eval", HEADER + program]
    return subprocess.check_output(argv, env=env, text=True, timeout=PATIENCE).splitlines()


@pytest.fixture
def start(proxy: Proxy, name: str, tmp_path: Path) -> Iterator[Start]:
    """Starts a worker with this handler, on the test's queue."""
    agents: list[Agent] = []

    def start(handler: str, options: str = "") -> Agent:
        program = f"""
            const options = {{name: "{name}", slots: 8, keepaliveTimeoutMs: 4000, {options}}};
            const worker = new gavel.Worker({{...options, handlers: {{{name}: {handler}}}}});
            await worker.run();
            say({{exit: "shutdown"}});
        """
        argv = ["node", "--input-type=module", "--eval", HEADER + program]
        agents.append(Agent(argv, proxy.endpoints, None, False, tmp_path / f"worker-{len(agents)}", {}))
        proxy.until_declared()
        return agents[-1]

    yield start
    for agent in agents:
        agent.kill()


BLOCKS = """async ({key, payload}) => {
    say({started: key});
    const {gate, finish} = payload.json();
    if (gate) blockUntil(gate);
    return finish ? new gavel.Finish({result: "done"}) : "done";
}"""


def together(control: gavel.Client, *jobs: gavel.JobSpec) -> list[str]:
    """They are saved by one entry, and so dispatched in one message."""
    return list(control.transact(jobs=jobs).jobs)


def test_a_handler_that_blocks_the_event_loop_keeps_its_lease(
    start: Start, control: gavel.Client, name: str, tmp_path: Path
) -> None:
    worker = start(BLOCKS)
    key = control.enqueue(name, {"gate": str(tmp_path / "gate")}).key
    worker.until_said("started", key)
    assert state_after(control, key, 1.5 * LEASE) == "running"
    (tmp_path / "gate").touch()
    assert (control.get_job(key, wait="finished").state, worker.said("started")) == ("succeeded", [key])


def test_jobs_that_have_returned_end_while_the_next_blocks(start: Start, control: gavel.Client, name: str) -> None:
    start(BLOCKS)
    orders: list[object] = [{}, {"finish": True}, {"gate": "/never"}]
    *returned, blocked = together(control, *(gavel.JobSpec(name, order) for order in orders))
    assert [control.get_job(key, wait="finished").json() for key in returned] == ["done"] * 2
    assert control.get_job(blocked).state == "running"


def test_a_blocked_worker_gives_back_what_it_has_not_begun_and_takes_no_more(
    start: Start, cluster: Cluster, control: gavel.Client, name: str, tmp_path: Path
) -> None:
    worker, gate = start(BLOCKS), tmp_path / "gate"
    behind = gavel.JobSpec(name, {}, at_most_once=True, max_attempts=1, timeout=20)
    first, second = together(control, gavel.JobSpec(name, {"gate": str(gate)}), behind)
    worker.until_said("started", first)
    until("it has no slots", lambda: cluster.slots_of(name) == 0)
    until("it has given the job back", lambda: control.get_job(second).state == "waiting")

    gate.touch()
    assert control.get_job(second, wait="finished").state == "succeeded"
    assert worker.said("started") == [first, second]


def test_a_job_that_is_cancelled_behind_a_blocked_one_never_begins(
    start: Start, control: gavel.Client, proxy: Proxy, name: str, tmp_path: Path
) -> None:
    worker, gate = start(BLOCKS), tmp_path / "gate"
    first, second = together(control, gavel.JobSpec(name, {"gate": str(gate)}), gavel.JobSpec(name, {}))
    worker.until_said("started", first)
    control.cancel_job(second)
    until("it has answered", lambda: any(report.endings for report in proxy.sent("worker_report")))

    gate.touch()
    last = control.enqueue(name, {}, wait="finished").key
    assert worker.said("started") == [first, last]


def test_the_event_loop_turns_between_handlers_that_compute(start: Start, control: gavel.Client, name: str) -> None:
    start("""async ({payload}) => {
        if (payload.json() === "await") return sleep(1).then(() => globalThis.computed ?? 0);
        globalThis.computed = (globalThis.computed ?? 0) + 1;
        for (const end = performance.now() + 50; performance.now() < end; );
    }""")
    first, *others = together(control, *(gavel.JobSpec(name, order) for order in ["await", *["compute"] * 7]))
    assert control.get_job(first, wait="finished").json() <= 1
    assert {job.state for job in control.get_jobs(others, wait="finished")} == {"succeeded"}


def test_a_handler_that_blocks_for_ever_times_out(start: Start, control: gavel.Client, name: str) -> None:
    start(BLOCKS)
    job = control.enqueue(name, {"gate": "/never"}, timeout=0.1, max_attempts=1, wait="finished")
    assert job.state == "failed" and "time" in job.error


def test_a_job_that_ends_the_process_is_not_handed_back(
    start: Start, control: gavel.Client, proxy: Proxy, name: str
) -> None:
    worker = start("() => new Promise(() => setTimeout(() => { throw new Error('stray'); }))", "graceMs: 0")
    key = control.enqueue(name).key
    assert worker.process.wait(PATIENCE) == 1
    assert not any(report.endings for report in proxy.sent("worker_report"))
    control.cancel_job(key)


def test_a_handler_that_ignores_the_grace_is_handed_back_and_a_second_signal_ends_the_process(
    start: Start, cluster: Cluster, control: gavel.Client, name: str
) -> None:
    hangs = "({key}) => new Promise(() => say({started: key}))"
    key = control.enqueue(name, max_attempts=1).key
    worker = start(hangs, "graceMs: 0")
    worker.until_said("started", key)
    worker.process.send_signal(signal.SIGTERM)
    assert (worker.exit(), control.get_job(key).state) == ("shutdown", "waiting")

    worker = start(hangs)
    worker.until_said("started", key)

    def is_ended_by_a_signal() -> bool:
        worker.process.send_signal(signal.SIGTERM)
        return worker.process.poll() == -signal.SIGTERM

    until("a later signal ends it", is_ended_by_a_signal)


def test_success_is_never_guessed(start: Start, control: gavel.Client, name: str) -> None:
    copy = SDK.replace("index.js", "worker/attempt.js?copy")
    undone, failed = "work is not done", "Error: no"
    # What a handler does, and then its job's attempts, state, and a part of its error or result.
    cases = {
        "() => a.number > 2 ? 'awake' : new gavel.Snooze(1)": (3, "succeeded", "awake"),
        "() => new Error('no')": (2, "failed", failed),
        "() => [1, 2].map(async (n) => { await sleep(20); return {n: Promise.resolve(n)}; })": (
            1,
            "succeeded",
            '"n":2',
        ),
        "() => [1, 2].map(async () => { throw new Error('no'); })": (2, "failed", failed),
        "() => Promise.allSettled([Promise.reject(new Error('no'))])": (1, "failed", undone),
        "function* () {}": (1, "failed", undone),
        "async function* () {}": (1, "failed", undone),
        "() => () => 1": (1, "failed", undone),
        "() => gavel.Snooze": (1, "failed", undone),
        "() => setTimeout(() => {})": (1, "failed", undone),
        "async () => (await import('node:child_process')).spawn('true')": (1, "failed", undone),
        "async () => (await import('node:http')).get('http://' + process.env.GAVEL_ENDPOINTS.split(',')[0])"
        ".on('error', () => {})": (1, "failed", undone),
        "async () => new (await import('node:worker_threads')).Worker('', {eval: true})": (1, "failed", undone),
        # As RxJS makes them.
        "() => new (class { subscribe() {} '@@observable'() {} })()": (1, "failed", undone),
        "() => ({constructor: {name: 'Timeout'}})": (1, "succeeded", "Timeout"),
        "() => [new gavel.Finish({})]": (1, "failed", undone),
        "() => new (class { inner = new (class { sent = sleep(50) })() })()": (1, "failed", undone),
        "() => new gavel.Finish({job: []})": (1, "failed", "can never work"),
        "() => new gavel.Finish({jobs: [{queue: 'q', priority: () => 1}]})": (1, "failed", "can never work"),
        "() => Promise.any([Promise.reject(new gavel.PermanentFailure('no'))])": (1, "failed", "PermanentFailure: no"),
        "() => { throw new Error('fetch', {cause: new gavel.PermanentFailure('no')}); }": (1, "failed", "Failure: no"),
        "() => { throw new AggregateError([new gavel.Snooze(1), new Error('no')]); }": (2, "failed", failed),
        "() => { throw new AggregateError([new gavel.Snooze(1), 'no']); }": (2, "failed", "'no'"),
        "() => { throw {get message() { throw 1; }, __proto__: Error.prototype}; }": (2, "failed", "cannot be read"),
        "() => { throw undefined; }": (2, "failed", "undefined"),
        # As from a second copy of the package.
        f"async () => new (await import('{copy}')).Finish({{result: 7}})": (1, "succeeded", "7"),
        # As from an HTTP library, whose work is done.
        "() => ({status: 200, config: {transform: [() => 1]}})": (1, "succeeded", "result dropped"),
        "() => { const loop = {}; loop.loop = loop; return loop; }": (1, "succeeded", "result dropped"),
    }
    start(f"(a) => [{', '.join(cases)}][a.payload.json()]()", "log: () => {}")
    specs = [gavel.JobSpec(name, place, max_attempts=2, backoff=0) for place in range(len(cases))]
    for (case, (attempts, state, text)), job in zip(
        cases.items(), control.enqueue_many(specs, wait="finished"), strict=True
    ):
        assert (job.attempts, job.state) == (attempts, state), (case, job)
        assert text in (job.error if state == "failed" else job.result.decode()), (case, job)
        assert b"spec" not in job.result


def test_hooks_run_in_order_and_can_fail_an_attempt_but_not_hide_a_failure() -> None:
    program = """
        const hooks = {
            nested: [1, 2].map((n) => async (_, next) => { console.log("in", n); console.log(await next(), n); }),
            forgets: [() => {}],
            "does not await": [(_, next) => { next(); }],
            catches: [(_, next) => next().catch(() => "fine")],
            throws: [async (_, next) => { await next(); throw new Error("could not commit"); }],
        };
        const handler = async ({payload}) => {
            await sleep(10);
            if (payload.json()) throw new Error("the handler failed");
            return "done";
        };
        for (const [name, each] of Object.entries(hooks)) {
            const worker = new gavel.Worker({handlers: {test: handler}});
            for (const hook of each) worker.around(hook);
            const attempt = gavel.testAttempt({payload: ["does not await", "catches"].includes(name)});
            console.log(await worker.rehearse(attempt).catch((error) => error.message));
        }
    """
    assert run(program) == [
        *["in 1", "in 2", "done 2", "done 1", "done"],
        "a hook returned without calling next, so the handler did not run",
        *["the handler failed"] * 2,
        "could not commit",
    ]


def test_a_hook_surrounds_real_attempts_and_a_failure_is_logged(cluster: Cluster, name: str) -> None:
    program = f"""
        const {{ AsyncLocalStorage }} = await import("node:async_hooks");
        const trace = new AsyncLocalStorage();
        const handler = async ({{number}}) => {{
            if (number === 1) throw new Error("not yet");
            return trace.getStore();
        }};
        const log = (_, error) => error && say(error.message);
        const worker = new gavel.Worker({{handlers: {{{name}: handler}}, log}});
        const running = worker.around(({{traceparent}}, next) => trace.run(traceparent, next)).run();
        const job = {{queue: "{name}", backoffMs: 0, traceparent: "00-{"a" * 32}-{"b" * 16}-01"}};
        say((await client.enqueue(job, {{wait: "finished"}})).result.json());
        worker.shutdown();
        await running;
    """
    assert list(map(json.loads, run(program, cluster))) == ["not yet", f"00-{'a' * 32}-{'b' * 16}-01"]


def test_large_whole_numbers_and_bytes_come_back_unchanged(start: Start, control: gavel.Client, name: str) -> None:
    start("({payload}) => payload.bytes[0] === 0 ? payload.bytes : payload.json()")
    numbers = [2**53 - 1, 2**53, 2**53 + 1, -(2**63), 10**400, 1e300, 0.12345678901234568, 1234567890123456.8]
    for payload in {"numbers": numbers, f'\\"{2**64}': f'\\" {2**64} \\'}, 2**64 + 1:
        assert control.enqueue(name, payload, wait="finished").json() == payload
    assert control.enqueue(name, b"\0\xff", wait="finished").result == b"\0\xff"


def test_a_payload_shares_no_memory_with_another_jobs(start: Start, control: gavel.Client, name: str) -> None:
    # As when it is passed to a pool of threads.
    start("({payload: {bytes}}) => new Uint8Array(structuredClone(bytes.buffer, {transfer: [bytes.buffer]}))")
    keys = together(control, *(gavel.JobSpec(name, b"%d" % n, max_attempts=1) for n in range(3)))
    assert [job.result for job in control.get_jobs(keys, wait="finished")] == [b"0", b"1", b"2"]


def test_a_payload_can_be_shown_as_json_and_sent_on() -> None:
    program = """
        const payloads = [{n: 1}, [2n ** 64n], undefined, Buffer.from("a b"), new Uint8Array([255])]
            .map((payload) => gavel.testAttempt({payload}).payload);
        say(payloads);
        console.log(gavel.testAttempt({payload: payloads.slice(0, 2)}).payload.text());
    """
    shown, sent = run(program)
    assert json.loads(shown) == [{"n": 1}, f"[{2**64}]", None, "a b", "/w=="]
    assert json.loads(sent) == [{"n": 1}, [2**64]]


def test_commonjs_runs_a_job_where_require_takes_no_es_module(cluster: Cluster, name: str) -> None:
    """That is so under Jest, and in Node.js before 20.19."""
    program = f"""
        const {{ execFileSync }} = await import("node:child_process");
        const flags = ["--no-experimental-require-module"].filter((f) => process.allowedNodeEnvironmentFlags.has(f));
        execFileSync("node", [...flags, "--eval", `
            const {{ Client, Worker }} = require("gavel-sdk");
            const worker = new Worker({{handlers: {{{name}: () => "done"}}}});
            worker.run();
            new Client().enqueue({{queue: "{name}"}}, {{wait: "finished"}})
                .then((job) => console.log(job.result.json())).finally(() => worker.shutdown());
        `], {{cwd: "{ROOT / "sdk/typescript"}", stdio: "inherit"}});
    """
    assert run(program, cluster) == ["done"]


def test_what_would_be_lost_or_misread_is_refused(cluster: Cluster, control: gavel.Client, name: str) -> None:
    payloads = ["NaN", "[new Map()]", "{id: 2 ** 53}", "{f() {}}", "[new Date(NaN)]", "sleep(1)", "new Uint16Array(1)"]
    payloads += ["{file: new Blob(['a'])}", "new DataView(new ArrayBuffer(1))", "new Response('a')", "new WeakMap()"]
    bad = [f"payload: {payload}" for payload in payloads] + ["key: null", "key: 7", r'key: "\ud800"', "queue: 7"]
    bad += ["at_most_once: true", "atMostOnce: 'no'", "delayMs: -1", "delayMs: 2 ** 60", r'concurrencyKey: "\ud800"']
    bad += ["priority: 0.5", "priority: 2 ** 31", "maxAttempts: -1", "runAt: new Date(NaN)", "runAt: 0"]
    calls = [f'client.enqueue({{queue: "{name}", {option}}})' for option in bad]
    options = ['key: "in the wrong place"', "signal: AbortSignal.abort()", 'wait: "done"', 'deadlineMs: "9"']
    calls += [f'client.enqueue({{queue: "{name}"}}, {{{option}}})' for option in options]
    calls += [f'client.enqueue("{name}")', 'client.transact({parts: [{shard: "shard-0", data: 1}]})']
    program = "".join(f"console.log(await {call}.catch((e) => `${{e.name}} ${{e.code}}`));" for call in calls)
    assert dict(zip(calls, run(program, cluster), strict=True)) == dict.fromkeys(calls, "Refused invalid")
    assert control.get_queue(name).ready == 0


def test_a_job_is_encoded_as_the_protobuf_library_would() -> None:
    program = f"""
        const {{ encodeItem }} = await import("{SDK.replace("index.js", "link/encoding.js")}");
        const pb = await import("{SDK.replace("index.js", "pb.js")}");
        const {{ create, ScalarType, toBinary }} = await import("{PROTOBUF}");
        const {{ STRING, BYTES, BOOL, UINT64, INT32 }} = ScalarType;
        const empty = {{[STRING]: "", [BYTES]: new Uint8Array(), [BOOL]: false, [UINT64]: 0n}};
        const full = {{[STRING]: "é", [BYTES]: randomBytes(200_000), [BOOL]: true, [UINT64]: 2n ** 63n, [INT32]: -1}};
        for (const [values, number] of [[{{}}, undefined], [empty, 0], [full, 3], [empty, 0]]) {{
            const fill = ({{fields}}) => Object.fromEntries(fields.filter(({{oneof}}) => !oneof).map((field) =>
                [field.localName, field.message ? fill(field.message) : values[field.scalar] ?? number]));
            const body = {{case: "submitJob", value: fill(pb.SubmitJobRequestSchema)}};
            const request = {{...fill(pb.RequestSchema), body}};
            const expected = toBinary(pb.RequestsSchema, create(pb.RequestsSchema, {{items: [request]}}));
            console.log(Buffer.compare(encodeItem(request), expected));
        }}
    """
    assert run('import { randomBytes } from "node:crypto";' + program) == ["0"] * 4


def test_bytes_that_the_caller_changes_are_sent_as_they_were(
    cluster: Cluster, control: gavel.Client, name: str
) -> None:
    program = f"""
        const payload = Buffer.from("first");
        const saved = client.enqueue({{queue: "{name}", payload}});
        payload.write("later");
        await saved;
    """
    run(program, cluster)
    assert [job.payload for job in control.iter_jobs("waiting", queue=name)] == [b"first"]


def test_a_call_that_is_given_up_in_flight_has_an_unknown_outcome(cluster: Cluster, name: str) -> None:
    program = f"""
        process.on("warning", (warning) => console.log(warning.name));
        const control = new AbortController();
        const wait = (signal) => client.enqueue({{queue: "{name}"}}, {{wait: "finished", signal}}).catch((e) => e.name);
        const [aborted, closed] = [Array.from({{length: 20}}, () => wait(control.signal)), wait()];
        await client.enqueue({{queue: "{name}"}});
        control.abort();
        console.log(...new Set(await Promise.all(aborted)));
        client.close();
        console.log(await closed);
    """
    assert run(program, cluster) == ["OutcomeUnknown"] * 2


def test_no_try_is_made_so_near_the_deadline_that_a_refusal_could_become_a_doubt() -> None:
    """Without jitter the seventh is due after 1,260 ms, or later on a busy machine."""
    program = f"""
        const {{ Caller }} = await import("{SDK.replace("index.js", "calls.js")}");
        const {{ Code }} = await import("{SDK.replace("index.js", "pb.js")}");
        Math.random = () => 0;
        let tries = 0;
        const value = {{code: Code.SHARD_UNAVAILABLE, detail: "", retryAfterMs: 0}};
        const caller = new Caller({{call: async () => ({{reply: {{case: "problem", value}}, tries: ++tries}})}});
        const sent = caller.send({{answer: () => undefined}}, caller.deadline({{deadlineMs: 1500}}));
        say([await sent.catch((error) => error.code), tries]);
    """
    code, tries = json.loads(run(program)[0])
    assert code == "shard_unavailable" and tries <= 6
