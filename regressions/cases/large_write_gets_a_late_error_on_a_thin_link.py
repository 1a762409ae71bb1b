"""A job of 1 MB is crossing a gateway's thin link when the majority dies. A write of 20 kB must be refused in 2 s."""

from ..rig import expect
from .large_job_on_a_thin_link_delays_errors import seconds_to_a_refusal

CORES, SECONDS = 1, 14


def test():
    # A lost packet can make the gateway leave its home early.
    for _ in range(10):
        seconds = seconds_to_a_refusal(1_000_000, write_bytes=20_000)
        expect(seconds < 2, f"with no majority, a large write waited {seconds:.1f} s for its error")
