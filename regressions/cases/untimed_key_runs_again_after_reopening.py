"""The operator reopens a restored cluster although a key from after the backup is still to be resent.

Nothing can tell that key from a new one, so this is the fault model's limit.
"""

from . import untimed_key_runs_again_after_a_restore as while_closed

CORES, SECONDS = 1, 20


def test():
    while_closed.test(reopen=True)
