"""The ways in which tries of one request may differ, by "The same request" in docs/reference/keys.md."""

import json
import random

SPELLINGS = ("plain", "spaced", "escaped")
MOST_EXTRA_MS = 20


def _reversed(value):
    if isinstance(value, dict):
        return {name: _reversed(value[name]) for name in sorted(value, reverse=True)}
    return [_reversed(item) for item in value] if isinstance(value, list) else value


def spell(value, spelling):
    if spelling == "spaced":
        return json.dumps(_reversed(value), separators=(" ,\t", " : ")).join("  ").encode()
    text = json.dumps(value, separators=(",", ":"), sort_keys=True)
    if spelling == "escaped":
        # Only strings have spaces here.
        text = text.replace(" ", "\\u0020", 1).replace('"item"', '"\\u0069tem"')
    return text.encode()


def vary(noun, body):
    """The same request with another delay or vote timeout, never a shorter one, and perhaps with a default spelt out."""
    name, default = ("delay_ms", 0) if noun == "job" else ("vote_timeout_ms", 30000)
    extra_ms = random.choice([0, 0, random.randint(1, MOST_EXTRA_MS)])
    body = body | ({name: body.get(name, default) + extra_ms} if extra_ms else {})
    if noun == "job" and "at_most_once" not in body and random.random() < 0.3:
        body = {"max_attempts": 10, "priority": 0} | body
    return body, extra_ms


def new_trace():
    return f"{random.getrandbits(64) | 1:016x}"


def traceparent(trace):
    return f"00-{trace:0>32}-{trace}-01"


def trace_of(parent):
    return parent.split("-")[2] if parent else None
