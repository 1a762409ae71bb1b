"""Finds a rollback in PostgreSQL's SQL, where the server would let it end a branch and then run what follows."""

import re

_OPAQUE = re.compile(
    r"""--[^\n]* | /\*.*?\*/ | "[^"]*" | (?<![\w$])[eE]'(?:[^'\\]|\\.|'')*' | '[^']*'
    | (?<![\w$])(\$\w*\$).*?\1""",
    re.DOTALL | re.VERBOSE,
)
_ROLLBACK = re.compile(r"(?:^|;)\s*(?:rollback|abort)\b(?!\s+(?:(?:work|transaction)\s+)?to\b)")
_BEFORE_SNAPSHOT = re.compile(r"\s*(?:(?:set|show|savepoint|release)\b|$)")
_LOCK = re.compile(r"\s*lock\b")


def has_rollback(sql: str) -> bool:
    """Whether one of the statements rolls back the whole transaction, and not just to a savepoint."""
    sql = sql.lower()
    return ("rollback" in sql or "abort" in sql) and bool(_ROLLBACK.search(_OPAQUE.sub(" ", sql)))


def locks_first(sql: str) -> bool | None:
    """Whether a LOCK comes before the first statement that would take a snapshot. None if there is neither."""
    for statement in _OPAQUE.sub(" ", sql.lower()).split(";"):
        if not _BEFORE_SNAPSHOT.match(statement):
            return bool(_LOCK.match(statement))
    return None
