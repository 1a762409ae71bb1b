# Checks of the fourth fixes after 0.2.0

These are the fixes after a0f2cf02. Three models found ten bugs in that commit. Three more found twenty in and around the fixes, and about half of those were regressions.

- **Each fix near a timeout or a full disk moved the bug, and did not end it.** Reading a page on a full disk can stop the replica, and not reading it can stop a queue. Four rules were tried in turn, and the last prefers the stall. The state does not know what a page would let start until it has read it; a next try should begin there, and not with a fifth rule.
- **A timeout cannot be both prompt and never charged for a neighbour's crash.** Charging nobody wrongly won, so an HTTP worker's timeout can be late.
- **Undone:** the ordering of late losses, and a wider draw of the outbox's deferred queues. The pacer stays out. `journal/unmerged` keeps those that are worth another try.

## What got worse

Each was kept because the bug that it replaced is worse, and each is a known issue.

| | in place of |
| --- | --- |
| Two stalls of keyed delayed jobs on disks in their reserve | replicas that stopped for want of room |
| An HTTP worker's timeout can be a minute late | a job that failed for its neighbour's crash |
| A filter or a background process is cut short just before a timeout | a program that had succeeded, and ran again |
| Errors if a successor dies while every sync takes nearly 1 s | over 5 s without writes after one fault |

Several unit tests stand in for the finders' cases, which depend on timing, and were never seen failing. The stricter referees, and the new way of filling a test's disk, were checked by nobody else.
