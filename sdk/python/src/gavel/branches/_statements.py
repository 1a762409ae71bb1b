"""Finds a rollback in PostgreSQL's SQL, where the server would let it end a branch and then run what follows."""

import re

_OPAQUE = re.compile(
    r"""--[^\n]* | /\*.*?\*/ | "[^"]*" | (?<![\w$])[eE]'(?:[^'\\]|\\.|'')*' | '[^']*'
    | (?<![\w$])(\$\w*\$).*?\1""",
    re.DOTALL | re.VERBOSE,
)
_ROLLBACK = re.compile(r"(?:^|;)\s*(?:rollback|abort)\b(?!\s+(?:(?:work|transaction)\s+)?to\b)")


def has_rollback(sql: str) -> bool:
    """Whether one of the statements rolls back the whole transaction, and not just to a savepoint."""
    sql = sql.lower()
    return ("rollback" in sql or "abort" in sql) and bool(_ROLLBACK.search(_OPAQUE.sub(" ", sql)))
