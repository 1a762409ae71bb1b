"""Writes a program's values as JSON."""

import dataclasses
import datetime
import decimal
import enum
import json
import os
import uuid
from collections.abc import Mapping, Set

_ENCODER = json.JSONEncoder(sort_keys=True, separators=(",", ":"), ensure_ascii=False, allow_nan=False)
_SCALARS = {str, int, float, bool}


def encode(value: object) -> bytes:
    """Equal values give equal bytes, spelled as a payload that is sent over HTTP. Raises TypeError or ValueError."""
    return _dumps(value).encode()


def _dumps(value: object) -> str:
    return _ENCODER.encode(_plain(value))


def _plain(value: object) -> object:
    """The value in JSON's own types."""
    if type(value) in _SCALARS:  # Much quicker than a match.
        return value
    match value:
        case None | str() | int() | float():
            return value
        case dict() | Mapping():  # The first is much quicker to test for.
            members = {_name(key): _plain(member) for key, member in value.items()}
            if len(members) < len(value):
                raise ValueError("two keys of a mapping are the same in JSON")
            return members
        case list() | tuple():
            return [_plain(item) for item in value]
        case Set():
            # A set's own order differs between processes, and a retry would then be a different request.
            return sorted(map(_plain, value), key=_dumps)
        case datetime.date() | datetime.time():
            return value.isoformat()
        case datetime.timedelta():
            return value.total_seconds()
        case decimal.Decimal() | uuid.UUID():
            # As a number, a decimal would be rounded by whoever reads it.
            return str(value)
        case os.PathLike():
            return os.fsdecode(value)
        case enum.Enum():
            return _plain(value.value)
    if dataclasses.is_dataclass(value) and not isinstance(value, type):
        return {field.name: _plain(getattr(value, field.name)) for field in dataclasses.fields(value)}
    raise TypeError(f"a value of type {type(value).__name__} cannot be written as JSON")


def _name(key: object) -> str:
    plain = _plain(key)
    return plain if isinstance(plain, str) else _dumps(plain)
