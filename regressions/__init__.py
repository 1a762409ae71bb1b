"""Reproductions of bugs on real processes, and the marks of those that are still open. See README.md."""
