# The trimmed hot path, and the tests that changed with it

A review, mostly by reading, of [the trimming](../decisions/trimming-the-hot-path.md), and of every test, referee and workload that was changed between 190af065 and 6b6be280.

## What broke

**Snapshots that were spaced by time put the replicas in step.** After a burst, each replica's wait ended during the lull, at the same place in the log. From then on all took their snapshots together.
Now a quick log only makes a replica skip whole turns, which keeps its place among the others.

The log is trimmed only after a snapshot, so it can pass `log-mib` by 384 MiB where it passed it by 128. The manual now says so.

## What held

| | |
| --- | --- |
| `SequenceMap` | cells outside the window stay vacant through evictions and resizes |
| `Table` | slots differ after a snapshot is read, as they did before. Whatever decides something goes by serial |
| `unused_bytes` | every decision gives it back in one place. A restore drops it, and then rebuilds the totals. Format 4 set aside the same 4 KiB |
| `Ranking`, `Filter` | both are functions of their members alone, and every change goes through them |
| fingerprints | equal to format 4's. Nothing compared them on long or nearly JSON payloads, and a test now does |
| the ledger | it writes the same keys and bytes, in one batch. A failed write still stops it |
| parked calls | none is sent after its deadline. One that has just been sent from the line may take a reserved token, until its backoff reaches 1 s |

## Changed tests

Three were wider than their causes:

- The state's properties gave every log one more round for each job with a concurrency key that was ever submitted. Now all other work must end in four.
  The extra rounds had hidden a fault in the test: a `run_at` in 2040 rightly outwaits four rounds on a clock that has gone back to 1970. Healing now mends the clock.
- They believed the state that a queue was held back. Now the queue must also have limits.
- A simulated client gave up before a reopening on any `overloaded`. Now the refusal must name the full queue.

These are as strict, or have cause:

| | |
| --- | --- |
| a job beside a free slot, if its queue has pages | the excuse is broad, but needs a stall check to be booked, and leaves queues without pages as they were |
| the referees' cost and memory | a returned job counts as one item, and the shelf's memory is what admission limits |
| a disk that goes back after its witness | the same rule as for the other order |
| the lab's `corrupt` | it no longer reaches old segments. The simulator still flips bits in them |
| `--shelf-gib 0` | the limit on memory is tested as before, and a new test fills the shelf |
| two golden hashes | marks and records gained fields, in formats that no release has. The archive's pages and index kept theirs |
| the rotten witness, the paced loop, the election's waits | every byte of the record, the same five periods, and exact waits that are 3 ms shorter |
