"""Which tests are expected to fail, and whether the known issues and limits name exactly those."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[1]
CASES = sorted(path.stem for path in (ROOT / "regressions/cases").glob("[a-z]*.py"))
MARKS = ROOT / "regressions/expected-failures"
KNOWN_ISSUES = ROOT / "docs/known-issues"
# Pages that state limits, which are not bugs, and keep a marked test for each.
LIMITS = [
    ROOT / "docs/guarantees.md",
    ROOT / "docs/reference/limits.md",
    ROOT / "docs/reference/fault-model.md",
    ROOT / "docs/operating/security.md",
    ROOT / "docs/internals/storage.md",
    ROOT / "docs/internals/simulator.md",
]
NO_TEST = "No test shows"
FULL_SIZE = "full-size/"
RUST_TEST = re.compile(r"((?:#\[.*\]\s*)*)(?:async )?fn (known_issue_\w+)")


def read():
    """For each marked test, the pattern that its complaint must match."""
    return {str(path.relative_to(MARKS).with_suffix("")): path.read_text().strip() for path in MARKS.rglob("*.txt")}


def rust_tests():
    """The attributes of each Rust test that is named as a known issue."""
    sources = (path.read_text() for path in (ROOT / "crates").rglob("*.rs"))
    return {name: above for text in sources if "known_issue_" in text for above, name in RUST_TEST.findall(text)}


def tests_named_in(page):
    lines = re.findall(r"Tests?: (.*)", page.read_text())
    return {name for line in lines for name in re.findall(r"`([^`]+)`", line)}


def faults_of_the_readme(bugs):
    section = (ROOT / "README.md").read_text().partition("\n## Known issues\n")[2]
    linked, pages = set(re.findall(r"\]\(docs/known-issues/([^)#]+)", section)), {page.name for page in bugs}
    for name in sorted(pages - linked):
        yield f"README.md's known issues do not link to docs/known-issues/{name}"
    for name in sorted(linked - pages):
        yield f"README.md links to docs/known-issues/{name}, which is no known issue"


def disagreements():
    marks, rust = read(), rust_tests()
    bugs = sorted(page for page in KNOWN_ISSUES.glob("*.md") if page.name != "README.md")
    listed = {name: page.relative_to(ROOT) for page in bugs + LIMITS for name in tests_named_in(page)}
    yield from faults_of_the_readme(bugs)
    for page in bugs:
        if not tests_named_in(page) and NO_TEST not in page.read_text():
            yield f"{page.relative_to(ROOT)} names no test, and does not say {NO_TEST!r}"
    for name, pattern in marks.items():
        if not pattern:
            yield f"the mark of {name} has no pattern"
        if name not in CASES and not name.startswith(FULL_SIZE):
            yield f"{name} is marked, but there is no such case"
    for name, attributes in rust.items():
        if "should_panic(expected" not in attributes or "ignore" in attributes:
            yield f"{name} must have #[should_panic(expected = ...)] on one line, and no #[ignore]"
    marked = marks.keys() | rust.keys()
    for name in sorted(marked - listed.keys()):
        yield f"{name} is expected to fail, but no known issue or limit names it"
    for name in sorted(listed.keys() - marked):
        yield f"{listed[name]} names {name}, which is not expected to fail"
