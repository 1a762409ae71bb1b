import contextlib
import tempfile
import unittest
from pathlib import Path

from scripts.lint_files import commands, lacks_types, language


class LintFiles(unittest.TestCase):
    def setUp(self):
        self.enterContext(contextlib.chdir(self.enterContext(tempfile.TemporaryDirectory())))

    def tools_for(self, name, text=""):
        Path(name).parent.mkdir(parents=True, exist_ok=True)
        Path(name).write_text(text)
        return {command[0] for command in commands([Path(name)])}

    def test_source_in_a_new_folder_is_linted_and_type_checked(self):
        self.assertEqual(self.tools_for("new/tool.py"), {"ruff", "mypy"})
        self.assertEqual(self.tools_for("new/tool", "#!/usr/bin/env python3\n"), {"ruff", "mypy"})
        self.assertEqual(self.tools_for("new/run", "#!/bin/sh\n"), {"shellcheck"})
        self.assertEqual(self.tools_for("new/shim.c"), {"cc"})
        self.assertEqual(self.tools_for("new/LICENSE", "text"), set())

    def test_a_test_is_linted_and_needs_no_types(self):
        self.assertEqual(self.tools_for("new/test_tool.py"), {"ruff"})

    def test_javascript_is_linted_and_must_ask_for_its_types_to_be_checked(self):
        for text, is_untyped in [("let a;", True), ("// @ts-check\nlet a;", False)]:
            self.assertEqual(self.tools_for("new/page.js", text), {"npx"})
            self.assertEqual(lacks_types(Path("new/page.js")), is_untyped)

    def test_a_language_with_no_linter_is_noticed(self):
        self.assertEqual(language(Path("new/page.ts")), "unlinted")
