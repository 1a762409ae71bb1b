"""The TypeScript SDK in processes that are set up in ordinary ways."""

import os
import subprocess
from pathlib import Path

from rig import PATIENCE, Cluster
from test_typescript import HEADER, SDK, run


def test_the_workers_thread_does_not_repeat_a_preload(cluster: Cluster, name: str, tmp_path: Path) -> None:
    preload = tmp_path / "an agent.cjs"
    preload.write_text('if (!require("node:worker_threads").isMainThread) throw new Error("the port is in use");')
    program = f"""
        const worker = new gavel.Worker({{handlers: {{{name}: () => "done"}}}});
        const job = client.enqueue({{queue: "{name}"}}, {{wait: "finished"}}).finally(() => worker.shutdown());
        await worker.run();
        say((await job).state);
    """
    env = os.environ | {"GAVEL_ENDPOINTS": ",".join(cluster.endpoints), "NODE_OPTIONS": f'--require "{preload}"'}
    argv = ["node", "--input-type=module", "--eval", HEADER + program]
    assert subprocess.check_output(argv, env=env, timeout=PATIENCE) == b'"succeeded"\n'


def test_a_name_is_dialled_while_the_thread_pool_is_full(tmp_path: Path) -> None:
    """Each thread of the pool waits to open a pipe."""
    os.mkfifo(pipe := tmp_path / "pipe")
    program = f"""
        const {{ hostsOf, lookUpAhead }} = await import("{SDK.replace("index.js", "link/names.js")}");
        const {{ open, openSync }} = await import("node:fs");
        await lookUpAhead(["localhost:1"]);
        for (let thread = 0; thread < 4; thread++) open("{pipe}", "r", () => {{}});
        say((await hostsOf("localhost:2")).includes("127.0.0.1"));
        openSync("{pipe}", "w");
    """
    assert run(program) == ["true"]


def test_a_token_that_is_given_as_a_path_is_not_printed() -> None:
    program = 'try { new gavel.Client({credentials: {tokenFile: "a-secret"}}); } catch (error) { console.log(error); }'
    printed = "\n".join(run(program))
    assert "cannot be read" in printed and "a-secret" not in printed


def test_a_search_keeps_only_one_attempt_that_has_timed_out() -> None:
    """More would count towards those that make an address busy, for all of the process's clients."""
    program = f"""
        const {{ Pace, Search }} = await import("{SDK.replace("index.js", "link/search.js")}");
        const {{ Endpoints }} = await import("{SDK.replace("index.js", "link/endpoints.js")}");
        const open = new Set();
        let time = 0, most = 0;
        const dial = (address) => {{
            const stream = {{address, openedAt: time, close: () => open.delete(stream)}};
            open.add(stream);
            return stream;
        }};
        const search = new Search(new Endpoints(["a:1", "b:1", "c:1"], false), new Pace(), 250, dial, time, false);
        const situation = {{need: "answers", hasLostStream: true, pingAfter: 0, slack: 0, spread: 0, sharedSpacing: 0}};
        for (; time < 15_000; time += 10) {{
            search.advance(situation, time);
            most = Math.max(most, [...open].filter(({{openedAt}}) => time - openedAt > 5000).length);
        }}
        say(most);
    """
    assert run(program) == ["1"]
