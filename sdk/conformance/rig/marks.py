import pytest

pauses_replicas = pytest.mark.parametrize("cluster", [pytest.param("", id=pytest.HIDDEN_PARAM)], indirect=True)
"""Gives a test a cluster with the default failure timeout, in place of a `STEADY` one."""
