"""Tests of the check itself. They need no cluster: `python3 -m unittest discover -s promises -t .`"""
