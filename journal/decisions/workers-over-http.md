# Workers over HTTP

This was written from the code and [its review](../reviews/http-workers.md), and not by its author.

## The problem

A program in a language with no SDK could not be a worker. It has no stream, so nothing shows that it is still there, and a repeat of any call may reach another replica.

## The design

| choice | why not the other way |
| --- | --- |
| takes, heartbeats and endings all go through the log | a session that one gateway held for the worker could not answer a repeat that reached another |
| a waiting take is a free slot of an ordinary worker's session | order by key, limits and the weighing of workers' health then hold with no second copy of placement |
| each attempt has a lease of its own | a worker that was restarted under its name has forgotten its jobs, and would otherwise keep them alive |
| a take that has waited is only *offered* a job, and claims it by being logged again | its caller may have gone. An unclaimed offer has provably not run, so even an at-most-once job loses nothing |
| endings are remembered in the state, for a bounded time | a finished job's record has no token, and most endings finish no job |

The price is a command in the log for each heartbeat. No other design was built, and no timing from a quiet machine was recorded.
