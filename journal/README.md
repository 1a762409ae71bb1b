# Journal

One file for each decision that shaped Gavel: the problem, what was tried, the numbers, and the wrong guesses.
[bugs.md](bugs.md) is an index of the bugs.
Entries describe the code as it was when they were written. Those that speak of *fronts* are from before [gateways](gateways.md).
