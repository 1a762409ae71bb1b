# What it costs to check a request

Before the core sees a request, its link's thread scans it for unknown fields, decodes it, checks it, makes its JSON canonical, and hashes its key and its body.
A profile of 0.1.0 on a busy machine put that at 5.3 µs, and the scan had been added since, so we expected several microseconds to gain.

That was wrong. `crates/server/examples/intake.rs` times this step alone, with warm caches, and a two-part transaction took about 2 µs before any change. BLAKE3 is the largest part,
and cannot change, because ids and fingerprints are stored.

Nanoseconds, the best of five alternated runs on a busy machine. The worst runs were up to twice these, so only the job's and the vote's gains are more than noise.

| each on top of the last | two parts of 64 bytes | three of 1 KiB | 100 objects | a job of 128 bytes | a vote |
| --- | --: | --: | --: | --: | --: |
| before | 1,940 | 7,424 | 22,234 | 1,228 | 404 |
| the scan finds messages by number, and not by name | 1,916 | 7,366 | 23,241 | 1,098 | 341 |
| canonical JSON with `memchr`, and one list of members | 1,885 | 6,573 | 22,712 | 994 | 329 |
| a key's shape is checked without a branch on each digit | 1,932 | 6,148 | 22,040 | 876 | 384 |

We stopped there, and wrote no decoder of our own: all of this step is under a tenth of what those threads spend on an operation. The rest goes on frames and wake-ups.
A test holds ids to those of format 4, for keys that are nearly UUIDs and ULIDs too.
