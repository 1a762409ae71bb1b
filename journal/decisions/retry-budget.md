# A retry budget that binds

*Partly superseded:* a success [now earns less](overloads-that-end.md).

**The problem.** The SDKs' retry budget did not bound retries. It belonged to a connection, so a process with many had many. And any call could go without a token after waiting
2 to 32 s, so retries grew with the backlog, which [kept a starved machine overloaded](../runs/benchmarks-release.md).

**How it came about.** A key that an undecided transaction held was refused as `overloaded`. Calls stuck on such a key took every token, and [the way round the budget](overload.md) was the remedy.
Its test watched one connection for 0.9 s, which is less than the shortest of those waits.

## What it is now

- A held key or attempt is `conflict`. That, `shard_unavailable`, and everything that a failover causes back off without a token. Only a retry after `overloaded` takes one.
- A process has one token bucket. It holds 64, and gains 2 for each success and 4 a second, as before. The lab gives each of its clients a bucket, since each stands for a process.
- A call that finds no token pauses again. No call goes without one.
- A call whose backoff has reached 1 s leaves the last 8 tokens for newer calls.
- `overloaded` asks for a wait of 100 ms in `retry_after_ms`, and `shard_unavailable` for 500 ms. Both figures are guesses, which an admission queue could replace with its own waiting time.

| choice | instead of | why |
| --- | --- | --- |
| Wait for a token | failing the call, as gRPC does | The SDKs promise to keep trying until the deadline. Failing would move the retries into callers' own loops, where nothing limits them. |
| Two tokens for a success | a fraction of one, as in gRPC | Our calls wait, so there is a backlog to clear. Below one, a process with no new work would clear it at little more than the refill's rate. |
| Pause and look again | a queue of waiting calls | It needs no timer, and nothing to be undone when a call is cancelled. The price is a slower end to an overload, since old calls look only once a second. |

## Measured

The conformance suite's proxy did the refusing, on a busy machine. There were three runs with each SDK: Go for the old budget, and Go and Rust for the others.

| | old budget | no way round, and no reserve | with the reserve: chosen |
| --- | --: | --: | --: |
| retries, while 2,000 calls are refused for 10 s | 4,067 to 4,093 | 103 | 95 |
| seconds until all are saved, once that ends | 0.2 to 0.5 | 1.6 to 1.9 | 1.7 to 2.5 |
| seconds for a call that is refused once, behind 200 that always are | 1.4 to 2.9 | 0.1 to 18 in four runs; two gave up at 20 | 0.1 to 0.2 |

**Wrong guess:** that with conflicts gone, nothing could stay `overloaded` for reasons of its own. A queue with no workers can, and the last row showed the old starvation again. Hence the reserve.

**What is left.** The reserve does not help a process that keeps sending new calls to a full queue faster than its budget refills. A code of its own for a full queue, as a dead shard has, would.
The overload runs in [performance.md](../runs/performance-before-gateways.md) have not been repeated. With 20,000 client processes, the refill alone allows 80,000 retries a second, so the cluster must still refuse cheaply.

## A failed run of `retry-storm`

Its first run after this change, at a fiftieth of its size and with compilers beside it, broke no promise but had a gap of 103 ms between commits, where 99 is allowed. The cause was not found.
To see whether the change was to blame, the commits before and after it were then run side by side, three times, under a load average of 60 to 70.
The gaps were 52, 44 and 71 ms before, and 52, 33 and 44 after. That shows no slowing, and does not explain the 103.
