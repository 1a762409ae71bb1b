"""10,000 rows of one concurrency key go to 40 queues by turns. The cluster puts off the first for a moment.

Once it takes them again, the relay must catch up. In the control the rows have two queues.
"""

from ..rig import expect, need
from ..rig.databases import start_postgres
from .deferred_line_of_two_queues_crawls import ROWS, rows_left

CORES, SECONDS = 2, 40


def test():
    start_postgres()
    need(rows_left("control", queues=2) == 0, "the control's rows were not relayed")
    left = rows_left("shop", queues=40)
    expect(left == 0, f"20 s after the cluster would take them, {left} of {ROWS} rows still wait")
