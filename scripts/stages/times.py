"""How long each test took before, so that the longest can start first. A wrong or missing time costs only time."""

import re
import statistics
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from .jobs import TARGET
from .running import Result

# Shipped with the source, for a first run. To bring it up to date, copy LATEST over it after `scripts/test all`.
SHIPPED = Path(__file__).with_name("times.tsv")
LATEST = TARGET / "times.tsv"
UNKNOWN_S = 10.0
# As `--report-time` makes a Rust test program print, and `--durations` pytest.
RUST_TIME = re.compile(r"^test (?P<name>\S+)(?: - should panic)? \.\.\. \w+ <(?P<seconds>[\d.]+)s>$", re.MULTILINE)
PYTEST_TIME = re.compile(r"^(?P<seconds>[\d.]+)s (?:setup|call|teardown) +(?P<name>.+)$", re.MULTILINE)


def of_tests_in(result: Result) -> dict[str, float]:
    """The time of each test, for a job that runs several."""
    seconds: dict[str, float] = defaultdict(float)
    for match in [*RUST_TIME.finditer(result.output), *PYTEST_TIME.finditer(result.output)]:
        seconds[match["name"]] += float(match["seconds"])
    return seconds


class Times:
    def __init__(self, files: Iterable[Path] = (SHIPPED, LATEST)) -> None:
        rows = (line.split("\t", 1) for file in files if file.exists() for line in file.read_text().splitlines())
        self.seconds = {name: float(seconds) for seconds, name in rows}

    def guess(self, name: str) -> float:
        """A new test is taken to be among the slower of its stage, so that it does not start last."""
        if name in self.seconds:
            return self.seconds[name]
        stage = name.partition("/")[0] + "/"
        others = [seconds for other, seconds in self.seconds.items() if other.startswith(stage)]
        return statistics.quantiles(others, n=4)[-1] if len(others) > 1 else UNKNOWN_S

    def deal(self, stage: str, tests: list[str], share_s: float) -> list[tuple[list[str], float]]:
        """Shares that each take about so long, with their times. Within one, the tests keep their order."""
        seconds = {test: self.guess(f"{stage}/{test}") for test in tests}
        count = min(len(tests), int(sum(seconds.values()) / share_s) + 1)
        totals, share_of = [0.0] * count, {}
        for test in sorted(tests, key=lambda test: -seconds[test]):
            share_of[test] = totals.index(min(totals))
            totals[share_of[test]] += seconds[test]
        shares = [([test for test in tests if share_of[test] == n], totals[n]) for n in range(count)]
        return [share for share in shares if share[0]]

    def record(self, result: Result) -> None:
        if result.failure:
            return
        dealt = {test: seconds for test, seconds in of_tests_in(result).items() if test in result.job.command}
        if dealt:
            self.seconds |= {f"{result.job.stage}/{test}": seconds for test, seconds in dealt.items()}
        else:
            self.seconds[result.job.name] = result.seconds

    def save(self, file: Path = LATEST) -> None:
        file.write_text("".join(f"{seconds:.1f}\t{name}\n" for name, seconds in sorted(self.seconds.items())))
