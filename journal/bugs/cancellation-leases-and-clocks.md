# Three wrong answers: a cancellation, a lease and a clock

Checks from outside found these. The fourth is in [fingerprints](../decisions/fingerprints.md).

## A cancellation that changed nothing, answered as a success

A cancellation that came just before its job's submission, in the same entry, found no job. Its handler looked at the state *after* the entry, found the job open, and waited for its end, which was `succeeded`. The verdict said only "done", so the handler was guessing what had happened from a later state.

The verdict now says whether the job was open. If not, only a record that had finished by that entry answers it, and otherwise the answer is `not_found`. And a cancellation has no "state so far": if a transaction still holds the attempt when the wait ends, the answer is `outcome_unknown`.

Remembering a cancellation for a job that comes later was the other option. It would make a key final that nobody has submitted, and any client could then block any key.

*Why it was missed:* the simulator cancelled only keys that had been sent earlier, and accepted any job as the answer.

## A healthy worker's job, lost to two replicas' settings

A worker was told the lease of the replica that it was attached to, and the leader enforced its own.

The leader's settings now go through the log. That alone is not enough: a new leader with a shorter lease would expire workers that have not heard of it. So a session keeps the lease that it started with. The price is that a change reaches a worker only when it starts a new session.

*Why it was missed:* `Settings` said that replicas need not agree on any, and every test gave them all the same.

## A key forgotten half a second after it finished

A record expired at the leader's wall clock, and a leader whose clock was two days slow gave it an expiry that the horizon had already passed.

| option | holds the key for | cost |
| --- | --- | --- |
| expire no earlier than the horizon plus the retention | 8/9 of the period, since the horizon may run an eighth fast | none |
| the same, plus an eighth | the period | 12.5% more keys on disk, always |
| a clock in the log that never runs slow | the period | it keeps every error of a fast clock for good |
| **the first, and the horizon does not pass the expiry of any key that finished within the last period of log time** | the period | a sliding minimum of at most 1,025 entries; keys are kept up to 0.1% longer |

*Why it was missed:* the simulator set the retention that it demanded to zero in every seed whose clocks jumped. The check had been switched off for exactly the runs that could fail it.
