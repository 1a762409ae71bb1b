# P15: a majority that needs a laggard saves nothing until that has caught up

## How it showed

Of three, one was 100 MB behind and another died. At 100 Mbit/s, writes stopped for 9 s. If the laggard needs a snapshot, the wait also grows with the keys that the leader has to read.

## Cause

Raft counts a replica's acknowledgement only if it has everything before the entry. That is what lets an election compare logs by their last entries.

## Why it is open

No fix was tried. A laggard could store new entries ahead of its gap, but it could then not stand for election, and its vote would have to speak for entries that it cannot send. That is another protocol, with its own proof,
and the old-disk rules rest on the present one. The part that grows with all the keys would need an index of them by the entry that finished them, which costs a second write for each.

## Test

`laggard_in_the_majority_stops_writes`, in `regressions/`, is expected to fail.
