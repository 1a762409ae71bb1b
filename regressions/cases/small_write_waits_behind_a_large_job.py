"""A job of 1 MB is crossing a gateway's link of 1 Mbit/s, from a sound group. A small write must be saved in 5 s.

The control has the same link, and a small job.
"""

from ..rig import expect, need, now, until
from .large_job_on_a_thin_link_delays_errors import job_on_a_thin_link

CORES, SECONDS = 1, 16


def seconds_to_save(job_bytes: int) -> float:
    with job_on_a_thin_link(job_bytes) as (_, gateway):
        sent_at = now()
        until("the write", lambda: gateway.submit("write", "x", timeout=30)[0] in (200, 201, 202))
        return now() - sent_at


def test() -> None:
    need(seconds_to_save(1) < 5, "the control's write was late")
    # A lost packet can make the gateway leave its home early.
    for _ in range(10):
        seconds = seconds_to_save(1_000_000)
        expect(seconds < 5, f"with a majority, a small write waited {seconds:.1f} s behind a large job")
