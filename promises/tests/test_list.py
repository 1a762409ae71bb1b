import re
import unittest
from pathlib import Path

from ..check import incidents, verdict
from ..incidents import INCIDENTS

TEXT = Path(__file__).parents[1].joinpath("PROMISES.md").read_text()
ROWS = {cells[1].strip(): cells[3] for cells in (line.split("|") for line in re.findall(r"(?m)^\| [BD]\d+ .*", TEXT))}


class ListOfPromises(unittest.TestCase):
    def test_no_promise_has_been_dropped(self):
        numbers = {f"B{n}" for n in range(1, 17)} | {f"D{n}" for n in [*range(1, 252), *range(270, 276)]}
        self.assertLessEqual(numbers, set(ROWS))

    def test_each_check_that_it_names_exists(self):
        groups = [*verdict.groups().values(), *incidents.GROUPS.values()]
        checks = {check.__name__.replace("_", " ") for group in groups for check in group}
        for number, cell in ROWS.items():
            self.assertLessEqual(set(re.findall(r"\*(.+?)\*", cell)), checks, number)

    def test_each_incident_is_named(self):
        self.assertEqual([name for name in INCIDENTS if f"`{name}`" not in TEXT], [])
