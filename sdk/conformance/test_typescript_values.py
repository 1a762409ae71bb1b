"""In TypeScript, a payload is what the program gave or is refused, and only undone or failed work fails a job."""

import gavel
from rig import Cluster
from test_typescript import run


def test_an_instance_that_would_lose_its_contents_is_refused() -> None:
    program = """
        class Money { #cents = 5; get cents() { return this.#cents; } }
        class Price extends Money { currency = "EUR"; }
        class Shown extends Price { toJSON() { return this.cents; } }
        class Logged { #log = console.log; name = "tea"; get upper() { return this.name.toUpperCase(); } }
        const { runInNewContext } = await import("node:vm");
        const others = [Object.create(null), runInNewContext("({})"), new Shown(), new Logged()];
        for (const value of [new Money(), new Price(), Object.create({inherited: 1}), ...others]) {
            try {
                console.log(gavel.testAttempt({payload: [value]}).payload.text());
            } catch (error) {
                console.log(error.name);
            }
        }
    """
    assert run(program) == ["TypeError"] * 3 + ["[{}]", "[{}]", "[5]", '[{"name":"tea"}]']


def test_a_batch_takes_each_payload_as_it_was_at_the_call(cluster: Cluster, control: gavel.Client, name: str) -> None:
    """The large jobs fill the batch's window, so the last has to wait for its turn."""
    program = f"""
        const parcel = {{}};
        function* jobs() {{
            for (parcel.n = 1; parcel.n <= 3; parcel.n++) yield {{queue: "{name}", payload: parcel}};
            for (let i = 0; i < 6; i++) yield {{queue: "{name}-large", payload: new Uint8Array(900_000)}};
            yield {{queue: "{name}", payload: parcel}};
        }}
        const saved = client.enqueueMany(jobs());
        parcel.n = 9;
        await saved;
    """
    run(program, cluster)
    payloads = sorted(job.payload for job in control.iter_jobs("waiting", queue=name))
    assert payloads == [b'{"n":%d}' % n for n in (1, 2, 3, 4)]


def test_a_result_is_awaited_at_any_depth_and_is_dropped_if_it_cannot_be_read() -> None:
    program = """
        const revoked = Proxy.revocable({}, {});
        revoked.revoke();
        const strict = new Proxy({}, {get(_, name) { if (name !== "then") throw new Error("no such field"); }});
        const fails = () => Promise.reject(new Error("out of stock"));
        const results = [
            () => [(async () => [fails()])(), sleep(50)],
            () => new (class { sent = fails(); })(),
            () => [revoked.proxy],
            () => ({row: {get then() { throw new Error("no such field"); }}}),
            () => strict,
            () => [revoked.proxy, fails()],
            () => new (class { sql = "DELETE"; execute() {} toOperationNode() {} })(),
        ];
        for (const test of results) {
            const rehearsal = new gavel.Worker({handlers: {test}}).rehearse(gavel.testAttempt());
            console.log(await rehearsal.then(() => "succeeded", (error) => error.name));
        }
        await sleep(1);
    """
    assert run(program) == ["Error", "PermanentFailure", *["succeeded"] * 3, "Error", "PermanentFailure"]
