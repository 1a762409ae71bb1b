"""Lints every file by its language, wherever it is, and type-checks Python that is not a test.

A file that is added is checked by default. Only those in lint-exempt.txt are not.
"""

import subprocess
import sys
from itertools import groupby
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
EXEMPT = ROOT / "scripts/lint-exempt.txt"
BY_SUFFIX = {
    ".py": "python",
    ".sh": "shell",
    ".bash": "shell",
    ".c": "c",
    ".go": "go",
    ".js": "javascript",
    ".java": "java",
}
# Languages that no new file has needed yet. The first must bring its linter, or it would go unchecked.
WITHOUT_A_LINTER = {".mjs", ".cjs", ".jsx", ".ts", ".tsx", ".kt", ".rb", ".pl", ".cc", ".cpp", ".lua"}
# sdk/lint checks the Python in these, types and all.
CHECKED_BY_SDK_LINT = ("sdk/python/src/", "sdk/conformance/", "sdk/benchmarks/", "examples/")
# It checks the TypeScript here too.
TYPESCRIPT_SDK = "sdk/typescript"
TEST_FOLDERS = {"tests", "cases", "incidents"}
# It is run for each top folder, since two may have modules of one name. New modules may call older, untyped ones.
MYPY = ["mypy", "--strict", "--allow-untyped-calls", "--no-warn-return-any", "--follow-imports=silent"]
MYPY += ["--scripts-are-modules", "--cache-dir=target/mypy"]
BIOME = ["npx", "--yes", "@biomejs/biome@2.6.13", "check", "--error-on-warnings"]
BIOME += ["--indent-style=space", "--line-width=120"]
# It checks the files that begin with TYPED, by their JSDoc. They too may call older, untyped ones.
TSC = ["npx", "--yes", "--package=typescript@5.9.3", "tsc", "--noEmit", "--strict", "--allowJs"]
TSC += ["--target", "es2024", "--module", "preserve"]
# Only the syntax, since the types need libraries that only a benchmark fetches.
JAVAC = ["javac", "-Werror", "-proc:none", "--should-stop=ifError=PARSE", "--should-stop=ifNoError=PARSE"]
TYPED = "// @ts-check"


def language(path: Path) -> str | None:
    if path.suffix in (".ts", ".cts") and path.is_relative_to(TYPESCRIPT_SDK):
        return "typescript"
    if path.suffix:
        return "unlinted" if path.suffix in WITHOUT_A_LINTER else BY_SUFFIX.get(path.suffix)
    first_line = path.read_bytes().partition(b"\n")[0]
    if not first_line.startswith(b"#!"):
        return None
    return "python" if b"python" in first_line else "shell"


def is_test(path: Path) -> bool:
    return path.name.startswith("test_") or path.name == "conftest.py" or not TEST_FOLDERS.isdisjoint(path.parts)


def lacks_types(path: Path) -> bool:
    return language(path) == "javascript" and not is_test(path) and not path.read_text().startswith(TYPED)


def commands(files: list[Path]) -> list[list[str]]:
    def written_in(name: str) -> list[str]:
        return [str(path) for path in files if language(path) == name]

    python = [name for name in written_in("python") if not name.startswith(CHECKED_BY_SDK_LINT)]
    source = [name for name in python if not is_test(Path(name))]
    # regressions/ has settings of its own, by which sdk/lint runs ruff there.
    to_ruff = [name for name in python if not name.startswith("regressions/")]
    javascript = written_in("javascript")
    tools = [
        (["ruff", "check", "--config=scripts/ruff.toml"], to_ruff),
        (["ruff", "format", "--check", "--config=scripts/ruff.toml"], to_ruff),
        *((MYPY, list(names)) for _, names in groupby(source, key=lambda name: Path(name).parts[0])),
        (["shellcheck", "--external-sources"], written_in("shell")),
        (["cc", "-fsyntax-only", "-Wall", "-Wextra", "-Werror"], written_in("c")),
        (["gofmt", "-d"], written_in("go")),
        (JAVAC, written_in("java")),
        (BIOME, javascript),
        (TSC, [name for name in javascript if not is_test(Path(name))]),
    ]
    return [[*tool, *names] for tool, names in tools if names]


def files_to_check() -> list[Path]:
    git = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    names = set(subprocess.check_output(git, text=True).split("\0")) - set(EXEMPT.read_text().splitlines())
    return [Path(name) for name in sorted(names) if Path(name).is_file()]


def main() -> int:
    files = files_to_check()
    problems = [
        f"{path}: add a linter for its language to {__file__}" for path in files if language(path) == "unlinted"
    ]
    problems += [f"{path}: begin it with {TYPED}" for path in files if lacks_types(path)]
    problems += [" ".join(command[:3]) for command in commands(files) if subprocess.call(command) != 0]
    for problem in problems:
        print(f"FAILED {problem}")
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
