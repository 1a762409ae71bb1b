"""The two ways in which a case can fail. Only a broken promise can be marked as expected."""

import time

now = time.monotonic


class Broken(Exception):
    """The promise that the case is about was broken."""


class SetUpFailed(Exception):
    """The case did not get as far as its question, or its control failed."""


def expect(is_kept, complaint):
    if not is_kept:
        raise Broken(complaint)


def need(value, complaint):
    if not value:
        raise SetUpFailed(complaint)
    return value


def within(seconds, check):
    """The first true value of `check()`, or its last false one."""
    deadline = now() + seconds
    while not (value := check()) and now() < deadline:
        time.sleep(0.05)
    return value


def until(what, check, seconds=30):
    return need(within(seconds, check), f"waited {seconds} s for {what}")
