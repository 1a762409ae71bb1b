"""Holds Gavel to its promises from outside. See README.md."""
