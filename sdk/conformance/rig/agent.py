"""A process that uses one SDK on the suite's orders."""

import itertools
import json
import os
import subprocess
from pathlib import Path
from typing import Any

from .waiting import PATIENCE, until

Json = dict[str, Any]


class Agent:
    def __init__(
        self,
        argv: list[str],
        endpoints: list[str],
        cluster: str | None,
        learns: bool,
        output: Path,
        more_env: dict[str, str],
    ) -> None:
        env = {name: value for name, value in os.environ.items() if not name.startswith("GAVEL_")}
        env |= {"GAVEL_ENDPOINTS": ",".join(endpoints)} | ({"GAVEL_CLUSTER": cluster} if cluster else {})
        env |= {} if learns else {"GAVEL_FIXED_ENDPOINTS": "true"}
        env |= more_env
        # The agent dies with the suite, however that ends.
        argv = ["setpriv", "--pdeathsig", "KILL", *argv]
        with output.open("wb") as stdout:
            self.process = subprocess.Popen(argv, env=env, stdin=subprocess.PIPE, stdout=stdout, text=True)
        self._output, self._read_to = output, 0
        self._events: list[Json] = []
        self._answers: dict[int, Json] = {}
        self._ids = itertools.count(1)

    @property
    def events(self) -> list[Json]:
        """All that it has printed up to this moment, apart from answers."""
        self._read()
        return self._events

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def send(self, do: str, **call: object) -> int:
        """Starts a call, and returns its number."""
        number = next(self._ids)
        line = json.dumps({"id": number, "do": do, "deadline_ms": int(PATIENCE * 1000)} | call)
        print(line, file=self.process.stdin, flush=True)
        return number

    def answer(self, number: int) -> Json:
        def answer() -> Json | None:
            self._read()
            return self._answers.get(number)

        return until(f"call {number} is answered", answer)

    def call(self, do: str, **call: object) -> Json:
        return self.answer(self.send(do, **call))

    def said(self, kind: str) -> list[Any]:
        return [event[kind] for event in self.events if kind in event]

    def until_said(self, kind: str, value: str) -> Json:
        return until(f"the agent says {kind} {value}", lambda: [e for e in self.events if e.get(kind) == value])[0]

    def exit(self) -> str:
        """Waits for the process to end, and returns the reason that it gave."""
        assert self.process.wait(PATIENCE) == 0
        return str(self.said("exit")[0])

    def _read(self) -> None:
        with self._output.open("rb") as output:
            output.seek(self._read_to)
            lines = output.read().split(b"\n")[:-1]
        self._read_to += sum(len(line) + 1 for line in lines)
        for event in map(json.loads, lines):
            if "id" in event:
                self._answers[event["id"]] = event
            else:
                self._events.append(event)
