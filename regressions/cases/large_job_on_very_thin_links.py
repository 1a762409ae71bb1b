"""Replicas can send each other 5 Mbit/s. Jobs of 1 MB, one at a time, must cost no election."""

from . import large_job_deposes_the_leader

CORES, SECONDS = 2, 10


def test():
    large_job_deposes_the_leader.test("5mbit")
