"""One reproduction to a file: a `test()`, the `CORES` that it needs, and about how many `SECONDS` it takes."""
