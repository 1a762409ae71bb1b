# Bugs

Each bug has a file here whose name begins with `bug-`. Those that are open are in the README's [known issues](../README.md#known-issues).
