"""As `removals_at_once_leave_no_majority`, but each removal goes to another replica, so only the log orders them."""

from ..rig import expect
from .removals_at_once_leave_no_majority import refusals

CORES, SECONDS = 1, 10


def test():
    refused = refusals(at_once=3, through_leader=False)
    expect(refused, "all three removals were saved, which leaves one running replica of two")
