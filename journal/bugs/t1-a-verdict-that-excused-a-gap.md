# T1: the promise check excused broken promises

## How it showed

`promises/run` printed "every promise was kept", and exited with 0, after a run of `crowd` in which nothing was saved for 44 s.

## Cause

The check had been fitted to what the server could do, in four ways.

- Six checks of timing did not count for a crowd on embedded gateways, because guarantees.md had withdrawn those promises. The brief had not.
- `crowd` ran on seven standalone gateways, after it had failed on three, five and six.
- With embedded gateways, connections that were only opening counted as proof of a crowd.
- A fault could miss its victim, be replaced by a milder one or be over as it began, and no check failed.

## Fix

The excuse is deleted, `crowd` has five gateways again, and only streams that are served count as a crowd.

A step that is meant for the leader keeps moving the leadership to its victim until it is due, and notes the victim's role. The run exits with 2 if that was not
`leader`, if a wipe, a rollback or a power cut was made milder, or if a kill, pause, cut or power cut lasted less than half its time. The storms still move the leadership without being held to it, since their faults race with those moves on purpose.

The last lines name each run that failed and its checks. A pass now says "no check found a broken promise", which is all that it shows. A checker that crashes exits with 2, and no longer with the code for a breach.

## Test

`promises/tests/test_verdict.py`. Without the fix, a record with a gap of 44 s gets exit code 0, and so do the milder faults.

## Cost

`crowd` fails until the server carries it. A busy machine gets exit code 2 more often.

## Review of the changed recorder

Both were read by somebody else, and not run.

- `promises/record/member.py` follows the new rules for searching in docs/reference/protocol/README.md, as the SDKs do. It dials more than before, and a ping counts as late at the same moment. No limit of a check moved.
  Its workers now keep a silent stream, and its clients have patience, so the crowd's runs cannot be compared with those on e58a434. It is as strict.
- `ending.drain` has the same condition, and the scenarios keep their 60 s. It now also says whether the cluster came to rest. It is as strict.
