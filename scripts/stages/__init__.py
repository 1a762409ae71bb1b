"""What `scripts/test` runs. See docs/internals/testing.md."""
