# What makes two requests the same

**The problem.** A retry of a committed transaction got `key_reused` if only its job's `traceparent` had changed. The message advised a new key,
and following that advice placed the order twice. An outside check found it with two requests, and no fault.

**Why it was missed.** The fingerprint was a hash of whatever the spec serialised to. When traces were added, they were put beside the spec to keep them out of it.
But a transaction's spec holds its jobs whole, traces included. The tests changed the trace of a transaction, and of a lone job, but never of a job inside a transaction.
The lab, the simulator and `promises/` all repeat a request from the same data, so none of them ever sent an honest retry that differed.

## What else could differ

| | before | now |
| --- | --- | --- |
| the trace of a transaction's job | counted | left out |
| `delay_ms` and `vote_timeout_ms`, which a caller may work out from a fixed moment | counted | left out |
| white space, the order of members, and escapes in JSON | counted over gRPC, where Go writes `<` as `\u003c` and Python does not. The same spaced-out text also failed to match itself between HTTP and gRPC | left out |
| the order of parts and jobs | counted | counts. Votes are reported and jobs are named by position, so a caller with another order would misread the answer |
| `1` and `1.0` | differ | differ. Some shards can tell them apart |

No SDK makes up anything that enters the fingerprint. Each builds the request once for a call and changes only `wait_ms` between tries. A transaction's jobs are named by the replica, from
its key and their position, and the replica fills in the defaults. A worker's completion has its attempt's token, and goes under a new key unless the handler gives one.
The command line and HTTP set only the outermost trace, which is why neither showed the bug.

## Options

| | |
| --- | --- |
| Clear the jobs' traces before hashing | Mends this case. The next new field would again be counted without anybody deciding so. |
| List the fields, taking each struct apart without `..` | Chosen. A new field does not compile until it is put in or left out. |
| For JSON: RFC 8785, or `serde_json::Value` | Both pass numbers through a float, so 9007199254740993 would match 9007199254740992. |
| For JSON: the code that HTTP already used | It parsed the text again at each level of nesting: 490 ms for a hostile megabyte. |
| For JSON: one pass that copies numbers as written | Chosen, for HTTP and the command line too, so that they cannot disagree with the fingerprint. It takes 20 ms for that megabyte. |

Members that share a name used to be cut down to the last over HTTP. They are now all kept, as they always were over gRPC, because parsers disagree about which counts.

## The cost

Microseconds to fingerprint one request, in a release build. Each figure is the best of 15 batches, and the range is over three runs on a machine that was busy with compilers.
This work is done on the API's tasks, and not on the replica's thread. The effect on the peak rate has not been measured.

| request | before | now |
| --- | --: | --: |
| the README's order: two parts and a job | 0.5 to 0.8 | 1.0 to 1.6 |
| 1 KiB that is not JSON | 1.2 to 1.7 | 1.2 to 1.8 |
| 1 KiB of JSON, 32 members out of order | 1.2 to 1.5 | 5.2 to 8.9 |
| 100 kB, 10,000 members out of order | 24 to 33 | 1,400 to 2,200 |
| 1 MB, 100,000 members out of order | 280 to 380 | 18,000 to 28,000 |
| the same inside over 60 objects, each out of order: the worst that we found | 330 to 370 | 22,000 to 31,000 |

So a hostile megabyte over gRPC now costs about 30 ms of one processor, where it cost 0.4.

Fingerprints are stored with finished keys, and an old one cannot be converted, since the request is gone. The storage format therefore went from 2 to 3.
