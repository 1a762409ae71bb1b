"""What `scripts/test` runs. See docs/testing.md."""
