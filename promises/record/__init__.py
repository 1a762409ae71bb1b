"""Runs one machine's share of a cluster, its load and its faults, and writes down what it saw. It judges nothing."""
