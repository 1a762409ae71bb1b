# What a key's shape means

**The problem.** Whether a key carries a time is guessed from its shape. Of 1,000 hashes, 18 written as UUIDs and 133 in base 32 were refused for good. A client that was 20 s fast had all its own keys refused.
And one UUID in two letter cases ran twice.

## Times that cannot be true

Taking every key that is dated ahead [proved wrong](../bugs/a-key-from-a-fast-clock-runs-again.md), and was undone.

| option | |
| --- | --- |
| a timed key says that it is one | Sound, but every stored key and released SDK says nothing. |
| a fixed span of plausible years | It changes the ids of stored keys, and still refuses what falls inside. |
| keep the id, and decide only whether the record expires | Chosen. A look-up is the same for every key, so one that was dated ahead is found when its time comes. |

The invariant is that *a forgotten key is always refused*. So a record may expire only if its time is at or after a point that never moves, and only unknown keys from that point on are refused.
The point is the cluster's birth less the retention period. It is fixed by the first timed key, or by a restore, and follows the clocks until then, so a first boot in 1970 leaves no trace. No record expires before it is fixed.

The first version let it follow the horizon until then, and so took a key that was too old from within the cluster's life. An existing test objected.
A restore of a backup that had no point first allowed one more retention period for the lost cluster's. Seed 3000000260 had a lost cluster that counted older keys than that, so it now allows a week.

Format 4 kept no such point. Its horizon gained at most an eighth on the log's time, which gives a bound.

**For whoever skips look-ups:** a key's time shows it to be absent only from the records that expire. One that was dated ahead is among those that are kept.

## Letter case

| option | |
| --- | --- |
| store the folded text | Simplest, but a handler would be given another key than was submitted, and may look it up in its own data. |
| keep exact ids, and look up each spelling | Every cluster pays, and mixed case is never covered. |
| fold the id, and look up other spellings only after an upgrade | Chosen. |

UUIDs fold to lower case and ULIDs to upper, so the usual spellings keep their ids and fingerprints. An imported id can finish or expire but never appear, so the handler can resolve it before the call starts, with no change to the log.
The exception is a job of an undecided transaction, which gets `conflict` meanwhile. A fingerprint covers its jobs' keys, so on a mismatch an upgraded cluster tries format 4's in nine spellings.
Verdicts on doubts go by the exact text, or two imported transactions would share one.

An upgraded cluster pays a second look-up for each UUID or ULID, except one in the usual case that is dated after the upgrade. That was not measured.
