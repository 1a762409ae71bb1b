"""Which tests are expected to fail, and whether the README's known issues name exactly those."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[1]
CASES = sorted(path.stem for path in (ROOT / "regressions/cases").glob("[a-z]*.py"))
FULL_SIZE = "full-size/"
RUST_TEST = re.compile(r"((?:#\[.*\]\s*)*)(?:async )?fn (known_issue_\w+)")


def read():
    """For each marked test, the pattern that its complaint must match."""
    lines = (ROOT / "regressions/expected-failures.txt").read_text().splitlines()
    return dict(line.split(": ", 1) for line in lines if line and not line.startswith("#"))


def rust_tests():
    """The attributes of each Rust test that is named as a known issue."""
    sources = (path.read_text() for path in (ROOT / "crates").rglob("*.rs"))
    return {name: above for text in sources if "known_issue_" in text for above, name in RUST_TEST.findall(text)}


def tests_in_readme():
    section = (ROOT / "README.md").read_text().partition("\n## Known issues\n")[2].partition("\n## ")[0]
    return {name for names in re.findall(r"Tests?: (.*)", section) for name in re.findall(r"`([^`]+)`", names)}


def disagreements():
    marks, rust, listed = read(), rust_tests(), tests_in_readme()
    for name in marks:
        if name not in CASES and not name.startswith(FULL_SIZE):
            yield f"{name} is marked, but there is no such case"
    for name, attributes in rust.items():
        if "should_panic(expected" not in attributes or "ignore" in attributes:
            yield f"{name} must have #[should_panic(expected = ...)] on one line, and no #[ignore]"
    marked = marks.keys() | rust.keys()
    for name in sorted(marked - listed):
        yield f"{name} is expected to fail, but the README's known issues do not name it"
    for name in sorted(listed - marked):
        yield f"the README's known issues name {name}, which is not expected to fail"
