"""Tells from a test's source what it needs, so that a new test has nowhere to be listed."""

import re
from functools import cache

# A function, or a type's methods, at the top of a Rust or Python file: all up to the next line that begins another.
FUNCTION = re.compile(r"^(?:pub(?:\(\w+\))? )?(?:async )?(?:fn|def|class|impl(?: \w+ for)?) (\w+)", re.MULTILINE)
# A call whose deadline is under 10 s reads one too, and a comment can say that a test races the server's.
CLOCK = re.compile(
    r"\.elapsed\(\)|\.took\b|Instant::now|monotonic|perf_counter|\.time\(\)|\.opened_at"
    r"|deadline=\d\b|deadline_ms=\d{1,4}\b|(//|#) Timed: "
)
# The other releases' binaries, and the jobs that build them.
RELEASES = {r"gavel-next": "build-next-release", r"(gavel|agent|})-released|import .*RELEASED": "build-last-release"}


@cache
def functions_of(source: str) -> dict[str, str]:
    _, *pieces = FUNCTION.split(source)
    functions: dict[str, str] = {}
    for name, body in zip(pieces[::2], pieces[1::2], strict=True):
        functions[name] = functions.get(name, "") + body
    return functions


def code_of(function: str, source: str) -> str:
    """With that of the functions beside it that it names. It is empty if a macro makes the function."""
    functions, wanted = functions_of(source), {function}
    found: dict[str, str] = {}
    while wanted:
        found |= {name: functions.get(name, "") for name in wanted}
        wanted = set(re.findall(r"\w+", "".join(found.values()))) & functions.keys() - found.keys()
    return "".join(found.values())


def reads_a_clock(function: str, source: str) -> bool:
    return bool(CLOCK.search(code_of(function, source)))


def releases_named_in(source: str) -> frozenset[str]:
    return frozenset(job for pattern, job in RELEASES.items() if re.search(pattern, source))
